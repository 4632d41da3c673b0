# B28: a nearly full disk refuses a short DELETE of wide rows

**Found by** a tester of the fixes to the cluster and to storage.

**How it showed.** A `DELETE` of 60 rows of 96 kB got `53000`, whose message said that such a `DELETE` still works. One of 2 rows
did.

**Cause.** Over 4 MiB of rows make it a large write. That stores each row twice before it frees any: in a piece, and in a step for
the undo.

**Fix.** None yet. The message and the manual now speak of short rows. Admitting the pieces would not help, since they alone
exceed half of the free space. They would have to carry keys only, and all be checked before the first row goes, which changes
what a large write stores.
