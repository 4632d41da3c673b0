# M4: a paused node made a healthy one run out of memory

**Found by** the review of 14958fd2.

**How it showed.** With nodes of 512 MiB under heavy upserts, pausing one killed another. A node that caught up under that load
died too.

**Cause.** Each connection could queue 256 MiB, twice the heap. A replica under transfer kept 60 deltas of any size.

**Fix.** All queues of a process share one count. Past a 16th of the heap, nothing is added for a peer that has taken nothing for
a second. Past a quarter, nothing is added for one that has been behind for a second. Early deltas share a 16th of the store's
budget, and unsynced ones of replicas that are out of sync another.

A later rerun still killed the sender of a transfer, in two of seven runs. A heap dump showed that `LogReader` kept the last frame that
it had read of each of over 70 files. It now keeps one. That part has no test in Java.

**Test.** `SendQueueTest` and `ReplicaManagerTest`. Both reproductions killed a node before the fix, and hold now.

**Tried in vain.** A plain limit of a quarter of the heap was written first, and dropped unrun. It would have lost a message of
any large burst to a healthy peer, and so rolled the same epoch back again and again.

**Cost.** A replica that is out of sync falls back on a transfer sooner.
