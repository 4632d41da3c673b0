# Widening a source's column

**Problem.** Ids outgrow `integer`. The only way on was a second source and a move, which needs all the history that a view has counted.

**What makes it cheap.** Integers of all widths, text of all lengths and numerics of one scale already have one form in vectors, rows and keys (`Widenings`).
Sums of all integers share one accumulator. So no stored byte has to change.

| Option | Why not, by reading; only the last was built |
| --- | --- |
| Old views cast the column back | The first large value, which is the reason for the statement, fails the view. It used to be only rejected. |
| Change the types in the stored graphs | `sum(integer)` is a `bigint` and `sum(bigint)` a `numeric`, so a ranking or an index over a sum does change its form. And a row that overflowed would later be retracted without overflowing. |
| **Replace all dependents, and keep what differs only in widths** | A replacement already rebuilds rankings from kept aggregates, and keeps no node whose rows have failed in another way. |

The statement is a transaction of two steps, so the source widens in the epoch in which the new versions are published. Until then they read narrow
values as wide ones, and no old version ever sees a wide value.

`WidthErasure` decides what is alike. It lists the functions that ignore widths, since `to_hex(-1)` does not. The sort keys of collections and percentiles are among them. It distrusts arithmetic whose
overflow was caught, since that leaves no error behind. It holds in one direction only, so it is used only if no query's text changes.

A view that has been replaced before runs a plan that was fitted to its state, which binding its text does not give. `WidenedPlans` guesses that plan's
wide form. The guess is not trusted: the new plan must follow from it, and its nodes must be like the stored ones.

A view that was bound before the change and commits after it would have narrow types over wide values. The catalog now checks each new view's scans.

**Found on the way.** A `bigint` that was joined with a table's `integer` key hid that key behind a cast. The view then stored every event, instead of
adding them up first. `WIDENED_UNIQUE_KEYS` mends that for all new views.

**Left out.** `integer` to `numeric`, a larger scale, and `real` to `double precision` change stored values, or what a replay would decode.
