# M3: a backup of wide rows killed the node

**Found by** the review of 14958fd2.

**How it showed.** A backup beside a large load, or of rows of 1 MB, ran a node out of heap.

**Cause.** A page took 128 rows before it counted bytes.

**Fix.** It reads through `scanPage`, which bounds them.

**Test.** `BackupPagesTest`.
