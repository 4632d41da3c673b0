# V45: some views need history when a column is widened

**How it shows.** `ALTER SOURCE … TYPE bigint` gets `55000` under some views once Kafka has removed their events, and changes nothing.

**Cause.** [A widening](widening-columns.md) keeps only the operators whose stored bytes mean the same in the wide type. It converts none.

**Why the refusal stays,** by reading.

| View | What keeping its state would do |
| --- | --- |
| A sum or average with `OVER`, or under `EMIT ON WINDOW CLOSE` | Each row stores its sum as a `bigint`, and the wide view would read those bytes as a `numeric`. |
| A correlated subquery, or an outer join with a narrower key | The wide plan's operators are not like the stored ones, and nothing shows that their tables have one layout. Where they differ has not been traced. |

A fix of the first needs a build that converts stored rows. None has been attempted.

**Test.** `testing/known-bugs/sources/widening-needs-history.py` is expected to fail.
