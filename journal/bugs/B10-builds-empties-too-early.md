# B10: `tidemark.builds` emptied an epoch before the view could be read

**Found by** the review of 14958fd2.

**How it showed.** A client that waited for the table to empty still read the old version, or none.

**Cause.** The table followed the newest catalog, which queries get only with the next commit.

**Fix.** A published view stays listed until the served epoch has it. B12 has the part of this row about `release_epoch`. The
rejected events that evicted another source's have [their own page](B10-rejections-evict-anothers.md). 

That a restored cluster uses the original's later epoch numbers for other contents is no bug. It is another cluster, the promises are about
one, and it cannot know which numbers an original that may still be running will use.

**Test.** `BuildsTableTest`.
