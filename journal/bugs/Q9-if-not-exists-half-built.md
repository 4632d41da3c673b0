# Q9: IF NOT EXISTS confirmed a view that was still being built

**Found by** the review of 14958fd2.

**How it showed.** The next query got `42P01`, and the view vanished when the first statement timed out.

**Cause.** A view that is being built holds its name.

**Fix.** The statement gets `55006`.

**Test.** `ConcurrentDdlTest.ifNotExistsDoesNotConfirmAViewThatIsStillBeingBuilt`.
