# V37: RESUME of a top N needed the heap that it had lacked

**Found by** testers of the views, as a rest of [L7](L7-suspension-loses-totals.md).

**How it showed.** Wide rows suspended a top N over an aggregate's groups, on nodes of 1 GiB. All were deleted, and `RESUME` still failed for memory,
so the totals over it could not be read. For the top 900 of a partition it took some 500 rows of 150 kB. For `LIMIT 1000` it took 24 of 600 kB.

**Cause.** Three things made losing the rows cost as much as the work that had failed.

- Each step of `Shortlists.refresh` read the partition's whole ranked table into memory.
- `CandidateMerge` made 18 copies of its candidates for any change. They grew until the heap was full, which left no room to delete one.
- Held changes come page by page. A page of narrow deletions left the merge short, and it refilled itself with wide rows whose deletions still waited.

**Fix.** `RankingRepair` compares digests of the rows, and holds only one step's worth. The merge ranks its candidates without a table in between,
which takes 8 copies, and is suspended once they pass a twentieth of the heap. It used to get to about a twenty-eighth. It refills only when
all held changes are in (`Refilling`). Its log is read chunk by chunk, and a chunk ends after 256 kB.

**Test.** `WideListsTest`, and `HeldOperatorsTest.aTopNThatRunsShortTakesInNoRowsThatAreAboutToGo`.

**Wrong guess.** The merge's copies were taken for the whole cause. A tester's script that also deletes narrow rows still failed with that fix alone.

**Cost.** Each step of a refresh, of a megabyte, hashes all of the partition's ranked rows.
