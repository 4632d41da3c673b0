# M15: ORDER BY a key with LIMIT over wide rows killed nodes

**Found by** a tester of plain SQL.

**How it showed.** `ORDER BY id DESC LIMIT 500` over wide rows killed up to two of three nodes.

**Cause.** `MergedRead` asked each shard for up to 512 rows, and `Sweep` for 256, whatever their size. A backward read of a
spilled or pinned table read 32 rows more.

**Fix.** `FittingRows` bounds all reads by key in bytes, and an answer says whether more may follow. `Bisection` reads pages.

**Test.** `WideReadsTest` and `BackwardScanTest`.

**Tried in vain.** The first `Bisection` with pages never ended on keys that differ only by trailing zeros, which are equal as
fractions.

**Left.** A merge needs one row from each shard, and answers from other nodes count as query memory only once they have arrived.

**Cost.** The request and the answer of a range read have changed.
