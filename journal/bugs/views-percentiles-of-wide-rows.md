# Lead: five rows of 1 MB block a view of percentiles for good

**Found by** a tester of the guards, with no script. It was not reproduced.

**Tried** on a node of 1 GiB, with five such rows in one group of a table. Views of one and of three fractions followed. With 9, 30 and 99 fractions, each of which stores every value, the `INSERT` got `55000` after 8 to 10 s and
had no effect. The view was then suspended, and not blocked: its table took a `DELETE`, and `RESUME` made the view readable. Events of a source were not tried.

**Left.** A write that had no effect leaves its view suspended until someone resumes it.
