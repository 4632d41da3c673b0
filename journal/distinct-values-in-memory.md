# The memory of a query's distinct values

**Problem.** `AggregateMemoryTest` once wanted 250,000 short distinct values in 8 MB. Commit 87ed9931 dropped that when distinct values became groups, which can spill. A review asked for a second look.

**Found.** Put back, the assertion fails. A value is now charged 64 bytes, where that test allowed 33. By the layout of a group, its key and its row of the result, it takes about 50. So a lower charge would be false.

**Decided.** The test has two halves. With a disk, as on every gateway, the same 8 MB must answer for 250,000 and for 500,000 values, which used to be refused. Without one,
120,000 must fit and 500,000 must be refused, so a charge that rises by a tenth fails it.

**A wrong guess.** This page said that a gateway whose disk is full counts half as many values as release 0.3.0 did. But the test's second half has no workspace, and every gateway has one. It packs the values into pages,
which stay in memory up to a third of the pool. `aQuarterOfAMillionShortValuesNeedNoDisk` gives the same 8 MB a workspace on a full disk, and has the first numbers again: 250,000 fit, and 500,000 are refused.
