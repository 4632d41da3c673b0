# K5: the advice after a truncate lost rows

**Found by** the review of 14958fd2.

**How it showed.** The error named a `start_at` one millisecond after the truncate, which skipped the rows of that millisecond.

**Cause.** No time divides the rows before a truncate from those after it, least of all across partitions.

**Fix.** The error and the manual advise a new snapshot, which is exact.

**Test.** `debezium-truncate.case`.

**Tried in vain.** The truncate's own millisecond would bring back rows that it removed.
