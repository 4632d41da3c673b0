# N14: a new file with the contents of one that had gone never counted

**Found** by a model that tried the leads of a review of release 0.6.0. A job wrote each day's fees to a new file and deleted the last. Two days had equal rows, and the second never counted.

**Cause.** Equal contents were proof of a move, unless an earlier look had seen the old file expire.

**Fix.** A move needs evidence besides the contents. In a folder that is the time of modification. S3 has none, since a move is a copy and a delete, and equal bytes have one ETag. There the file must keep its name and the numbers in its folders, and must not be in `expired_files`. Any other is refused as a possible copy, with both ways on. Refusing all moves in S3 would be simpler, and would end every source whose job moves files from `new/` to `done/`.

**Tests.** `ListRevisionTest`, `RewrittenFilesTest#theNextDaysFileIsNoMoveThoughItHasTheSameContents`.

**Left.** In S3, `monday/fees.parquet` and then `tuesday/fees.parquet`, with the same bytes and without `expired_files`, still look like a move.
