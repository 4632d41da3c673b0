# N30 and R170: the text shown for a view meant something else

**Found by** a tester of release 0.6.0's tools for teams. R170 was a known issue.

**How it showed.** After one of two tables named `orders` was renamed, `SHOW CREATE` and `pg_dump` wrote `orders.id = orders.id`. The copy loaded, and had other rows. For `'2026-01-01' BETWEEN label AND at` they wrote a text that could not be loaded.

**Cause.** `CurrentText` gave a renamed table its old name as an alias, and took the schema off every column with that word before it. And no one string can be both a time in UTC and its own text.

**Fix.** The binder notes which item each qualifier means. A renamed table with a namesake gets an alias that the text does not have (`ItemNames`). `BETWEEN` and `IN` with a string of two readings are written as single comparisons (`SplitComparisons`).

**Test.** `ShownViewsTest` renames, moves and swaps tables, and compares eleven views with their copies after each step.

**Left.** A string of two readings inside a row, as in `('2026-01-01', 1) IN ((label, 1), (at, 1))`, still gives a text that fails to load. It keeps the id R170.
