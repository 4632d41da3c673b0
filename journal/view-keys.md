# The key that a view is stored by

**Problem.** A view's rows stayed where they arose, and only a plain copy of a column kept the key. So a look-up in a view over a `FULL JOIN`
scanned every shard, and took over 5 s under load. So did a cast of the key, the right side's copy of it, a union of differently placed
inputs, a filter over groups in bands, and the id of an order that was joined with its item.

**Today.** `IdentifyingColumns` follows keys through the plan, and the rows are exchanged by what it finds. A view whose table is its
aggregate's state undoes a cast of the key at each look-up instead.

| Option | Verdict |
| --- | --- |
| Prove that `coalesce(a.k, b.k)` hashes as the join's key does, and leave the rows in place | It saves an exchange that these views had anyway, and a wrong proof would lose rows. |
| Exchange by the columns found | Chosen. A wrong guess only costs time. |
| Store an aggregate with a cast key a second time | It doubles the state. |
| Group by the cast value | It casts every event, and a replacement that adds the cast would lose its state. |

A join that shows its joined column still lies by it. We first chose the rows' own key, which spreads a hot join key, but that turned
the look-ups of programs written for 0.3.0 into scans. For the same reason `InheritedKey` gives a replacement the key of the version before
it, by the columns' names. That can cost an exchange. Where the old groups lay in bands, their first column now picks a single shard,
which is uneven if it has few values.

Three shapes still scan: `coalesce(k, 0)` directly above an aggregate, where two groups can show one value; rows of `unnest`, which no column
identifies; and keys of a type such as `numeric` without a scale.
