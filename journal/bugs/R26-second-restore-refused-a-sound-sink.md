# R26: a second restore refused a sound sink

**Found by** the fixer of [the first part of R26](R26-sink-skips-writes-after-lost-commits.md), as its cost.

**How it showed.** In a restored copy only a neighbour wrote the shared topic, and was then dropped. After another restore, the first sink's `RESUME` got `55000`.

**Cause.** A sink that had nothing to send left no trace of its first resume, so the neighbour passed for its successor.

**Fix.** [The claim](N40-restored-sink-beside-its-original.md) of a resumed sink is that trace. It costs nothing more.

**Test.** `SinkHistoriesTest.aDroppedNeighbourInARestoredCopyIsNoSuccessor`.
