# N150: a field went unseen while the registry failed

**Found by** the tester of sources, a model, who tried this round's fixes.

**How it showed.** The subject gave 500, or lacked the new version, for 3 s. The renamed field was NULL for good.

**Cause.** A schema that was not listed had no earlier versions, and so had lost nothing.

**Fix.** It counts as the newest. If the registry has also failed, and a view reads something that it may have lost, its events wait for an answer.

**Test.** `RegistryTroubleTest.aFieldDoesNotGoUnseenWhileItsSubjectFailsOrTrails` and `aSourceThatWaitsForItsSubjectGoesOnAsAdvised`.

**Cost.** An old version that was deleted for good counts as the newest too, and stops the source once if it predates a column.
