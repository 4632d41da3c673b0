# A move lowered counts if a node died during its transaction

**Found by** the review of 0.4.0's design, as a lead. The simulation then showed a count fall from 13 to 1.

**Cause.** A move was checked once, some epochs before its switch, and relied on the old source resting from then on. That rest was in the leader's memory,
and ended with the generation. A transaction with writes is published when those commit, also in a later generation.

**Fix.** `SwitchGuard` runs a replacement's checks again on each epoch that commits between its approval and its switch, and rolls back one that
fails them. That had been done only for kept state. A new generation also takes up the rest of each transaction that is writing, so this one succeeds.

**Test.** `MovesTest.noCountFallsIfANodeDiesWhileTheMovesTransactionWrites`.

**Cost.** The old source rests for all of a large write, as it did without a fault.
