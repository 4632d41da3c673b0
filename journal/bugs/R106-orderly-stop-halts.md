# R106: a node that was stopped in order halted with status 70

**Found by** an author of other fixes, in one log of a `cluster down`.

**How it showed.** The `client` thread logged that the node's state "can no longer be trusted". The stack was lost, and nine restarts did not repeat it. No data was at risk.

**Cause.** A node closes its gateway before its loops. A gateway that stops with sessions tells all others to expect more clients, so that order comes just when all nodes stop.
The client's loop passed it to the gateway's threads, which refused it, and any exception on a loop halts the node. A confirmation that ended in that moment did the same.

**Fix.** Once a node is closing, a loop whose task is refused just ends. Any other exception still halts it. Closing the loops first was rejected, since that also unlocks the folder
while sessions may still spill into it.

**Test.** `NodeStopTest`, which halted in four of five repeats without the fix.
