# N165: --lost-workers held while its coordinator ran

**Found by** a tester of the fixes to the cluster, from [N15](N15-lost-workers-left-in.md).

**How it showed.** Two old disks served 100 of 200 confirmed rows, although the worker that had been given up was long back and had them all.

**Cause.** The name was spent only on disk. The running coordinator went on naming it in its heartbeats, and coordinators that restarted struck it off their roll calls.

**Fix.** `RollCall` forgets any word against a worker that it has heard. That alone fails if the coordinator is paused while the worker returns. So it also stops passing the names on once a majority is past its roll call and an epoch has committed.

**Test.** `RollCallTest`.

**Cost.** If the other coordinators restart again while the lost worker still has a place, they wait for it, and say so. The operator restarts one with the option.

**What is left.** As in N15, a coordinator that has not heard the worker's return and is started with the option cannot tell that from the first use. Neither can one that stood still before the incident's first commit.
