# V18: a burst in unnest above a join left totals wrong

**Found by** a tester of views.

**How it showed.** When both sides of a join changed in one epoch and the pairs were unnested in a burst, totals stayed wrong, and
a view that listed the rows was suspended.

**Cause.** A join emits the pair of the new left and the old right row, and takes it back in the same epoch. `PacedUnnest` skipped
netting for wide rows, and its backlog queues retractions first, so the pair was taken back epochs before it came. A group whose
count passed 0 on the way was erased.

**Fix.** `PacedUnnest` always nets its input. The other users of `Backlog` already did, except for join sides that never retract.

**Test.** `NettedChangesTest.aPairThatComesAndGoesInOneEpochIsNeverUnnested`.

**Cost.** One more hash of each row that is unnested.
