# N191: long rows within the limit stopped a PostgreSQL source

**Found by** a tester of release 0.6.0's PostgreSQL source, as a lead.

**How it showed.** One transaction inserted 31 rows of 7 MB. On a node of 1 GiB the source stopped: "it needs over 79 MB in one epoch".

**Cause.** An epoch's quota counts events. Bytes were bounded for each poll, but not for the epoch.

**Fix.** An epoch takes no further chunk once its rows have a 64th of the heap beyond 512 bytes each.

**Test.** `PostgresServersTest.manyLongRowsAreSpreadOverEpochsUpToWhatTheHeapHasRoomFor`. Its first version ran on three nodes, and passed without the fix.

These rows still stopped it by chance. Since [N204](N204-row-within-the-limit.md) such a node refuses them as too long, and an epoch takes a 128th.

**Cost.** On such a node, wide rows come at about 2 MB an epoch, in a copy too. Narrow rows are not affected.
