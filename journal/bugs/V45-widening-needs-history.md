# V45: some views need history when a column is widened

**How it shows.** `ALTER SOURCE … TYPE bigint` gets `55000` under some views once Kafka has removed their events, and changes nothing.

**Cause.** [A widening](../widening-columns.md) keeps only the operators whose stored bytes mean the same in the wide type. It converts none.

**Why the refusal stays,** by the code and the plans.

| View | What keeping its state would do |
| --- | --- |
| A sum or average with `OVER`, or under `EMIT ON WINDOW CLOSE` | Each row stores its sum as a `bigint`, and the wide view would read those bytes as a `numeric`. |
| `EXISTS`, or an outer join under an aggregate, with a narrower key | That key is now cast. `EXPLAIN` shows that the operator above the join then gets its rows by an exchange, and no longer in place. It is not shown that those reach the shards of the kept state. |
| A correlated subquery that computes with the column | Both plans have the same operators, and the last join stores the sum, so the first reason holds here too. |

A fix of the first needs a build that converts stored rows. None has been attempted.

**Test.** `testing/known-bugs/sources/widening-needs-history.py` is expected to fail.
