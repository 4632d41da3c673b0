# C12: no node started again after many open transactions

**Found by** a tester of storage.

**How it showed.** After 750 idle transactions and a clean stop, each node ran out of heap in its replay.

**Cause.** Each log record names all held epochs. A replay gathers 16 MiB of records at a time, and did not count those.

**Fix.** It counts them.

**Test.** `SmallHeapTest`, story `MANY_PINS`.
