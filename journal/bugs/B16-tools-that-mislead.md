# B16: the operator's tools misled

**Found by.** A tester of the operator's tools.

**How it showed.** `cluster up` succeeded although a node that serves no SQL had exited. `/ready` stayed 200 on a worker that nobody
reached. `cluster restart` could not roll out a password. The alert's query missed a scan that holds an epoch.

**Cause.** `up` waited only for gateways. A worker went by the last placement that it had heard of. The restart always asked the first
gateway, with one password. A session showed only its transaction's epoch.

**Fix.** `up` waits for the other nodes to open their ports. A worker is not ready after 12 s without word of a commit. The restart takes
the gateways last, asks any that still takes the old password, and waits for the `/ready` of one that does not. A session shows its
statements' epochs too. `cluster down` also stops the nodes once more under the folder's lock, since a restart that ran beside it started
them again (by reading, and without a test).

**Test.** `StallsTest.aWorkerThatNobodyReachesIsNotReadyAndOneAtRestIs`, `NewPasswordTest` and
`SessionsTest.aScanOutsideATransactionShowsTheEpochThatItHolds`. The exit under `up` has only its reproduction.
