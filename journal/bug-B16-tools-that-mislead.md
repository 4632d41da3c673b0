# B16: the operator's tools misled

**Found by.** A tester of the operator's tools.

**How it showed.** Among other things, `cluster up` succeeded although a node that serves no SQL had exited.

**Cause.** It waited only for gateways.

**Fix.** It waits for the other nodes to open their ports.

**Test.** The reproduction only.

**What is left.** `/ready` on a worker that nobody reaches, a new password with `cluster restart`, and the alert's query.
