# N44: `tidemark.source_offsets` ran ahead of the rows

**Found by** a tester of release 0.6.0's PostgreSQL source.

**How it showed.** While large transactions followed each other, the offset passed commits whose rows no query saw.

**Cause.** The table showed the reader's position, while queries read an earlier epoch.

**Fix.** `CommittedEpoch.shownOffsets` gives the offset of the rows that are shown.

**Test.** `SlotWaitsTest.theRowsThatQueriesGetDecide`, and `PostgresHalvesTest.theOffsetIsThatOfTheRowsThatQueriesGet`.
