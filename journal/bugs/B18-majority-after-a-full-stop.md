# B18: the manual promised queries from a majority after a full stop

**Found by.** A tester of storage.

**How it showed.** After all nodes had stopped, two of three coordinators still gave `57P03`.

**Cause.** The code waits for all coordinators then, which is the safe side of [L4](L4-sole-coordinator-old-disk.md). The page was
wrong.

**Fix.** [Recovery](../../docs/internals/flow-control.md) now says so. The code is unchanged.
