# H20: a burst of wide rows suspended its view

**Found by** a tester of views.

**How it showed.** An `INSERT` of 64 rows that each met 300 rows of 4 kB made 79 MB in one epoch. The view was suspended, and
`RESUME` failed alike.

**Cause.** A burst can pause only between steps, and steps were bounded in rows: 64 changes against a page of 256. Expiry, moving
bounds, wide hops and rankings had the same mistake.

**Fix.** A join's page ends once its pairs take a megabyte, and a backlog's entry has fewer changes if each meets wide rows or has
many copies. The other operators read through `scanPage`, which now also cuts a page when its vectors have grown before. A ranking
counts as long, and has shorter segments and fewer spare rows, if its rows are wide.

A tester of the core found more shapes. An entry now goes by the widest row that it will meet instead of the mean, and a wide hop can
pause within one row. Wide groups are paced as in [L7](L7-suspension-loses-totals.md), which also has the shape that is left.

**Test.** `WideRowsTest`.

**Cost.** Rankings copy their leading rows once more when they read them. One very wide change still meets a whole 4 kB chunk of a
source's narrow events in one step.
