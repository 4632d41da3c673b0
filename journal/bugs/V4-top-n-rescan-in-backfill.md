# V4: a top N that was built beside deletes showed rows twice

**Found by** the review of 14958fd2.

**How it showed.** A top 10 over a large view had some rows twice if its leaders were deleted during the backfill.

**Cause.** A `CandidateFilter` that runs short reads its input again. It read the whole table, also the rows that the backfill
then added once more.

**Fix.** All three operators that read an input again (joins, rankings of groups, and this filter) now do so through `SentRows`,
which hides what the view has not loaded.

**Test.** `NettedChangesTest.aTopThatRunsShortWhileItLoadsReadsOnlyWhatItHasGot`.
