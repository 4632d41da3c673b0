# L8: a transfer that met a flipped bit cost the sender its sound rows

**Found by** the review of 14958fd2.

**How it showed.** The only copy of a table was resident and right. Growing the cluster lost it.

**Cause.** `Transfers` let the export's `StorageFailure` take the worker out of service. The store was opened again from the
damaged files.

**Fix.** The sender refuses the transfer and stays in service. The export had already marked the replica, which is written again
from memory. A damaged log record takes the same way.

**Test.** `DamagedSenderTest`.
