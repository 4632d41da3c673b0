# B28: a nearly full disk refuses a short DELETE of wide rows

**Found by** a tester of the fixes to the cluster and to storage.

**How it showed.** A `DELETE` of 60 rows of 96 kB got `53000`, whose message said that such a `DELETE` still works. One of 2 rows
did.

**Cause.** Over 4 MiB of rows make it a large write. That stores each row twice before it frees any: in a piece, and in a step for
the undo.

**Fix.** A `DELETE` on its own that gets `53000` runs once more, and sends only its rows' keys. The shard checks that none has been
written since, and nothing can fail after that. So it removes the rows for good, a part in each epoch, as a `TRUNCATE` does. The
usual way stays first, since it has no limit on the number of rows.

**Tried in vain.** At first this was done for any table. But an index or a view may store as much to remove a row as the row has. A
tester of the fixes deleted 15 MB from an indexed table: the reserve ran out, the write could neither end nor be taken back, and the
worker stayed faulty. Such a table now takes only 384 KiB of rows by their keys.

**Test.** `FullDiskWritesTest`, `StagedWritesTest.aFullDiskTakesTheKeysOfADeletionThatIsTooLargeForAnEpoch` and
`aDeletionByKeysIsRefusedIfAnIndexWouldHaveToStoreMuch`.

**Second fix.** A transaction that only deletes falls back to its keys in the same way, over any number of tables. The 384 KiB now
count what views read of a row, by their `RowCost`, so a view that counts or sums wide rows no longer stands in the way.

**Third fix.** An index's key is the whole row, so its cost is known exactly, and may now be a third of the free space (`RemovalCost`). A view is charged for the
values that it reads. Before, one short text counted as the whole row.

A client then emptied an indexed table of 700 rows of 96 kB on a disk of 160 MiB, trying 100 rows and then fewer, without a pause. That showed a worse bug:

| Build | Runs that ended stuck |
| --- | --- |
| Before. A `DELETE` of up to 4 MiB was never checked against the disk. | 3 of 3, with a faulty worker after the fourth `DELETE` |
| Such a write must fit an eighth of the free space, or go by its keys. | 3 of 7, with no fault, but with a log that could not be trimmed |
| What is logged while the compactor is busy counts with its checkpoint. | 1 of 5 |
| The epoch's own writes count too. Refused large writes had overrun their limit within one epoch. | 0 of 6 |

A deletion that waited for space measured its table in every epoch, even after `DROP TABLE`, which threw in the epoch itself. It now looks for the table first
(`StagedWritesTest.aDeletionThatWaitsForSpaceEndsWhenItsTableIsDropped`).

**Left.** A row without a primary key is its own key, and an index or a view may store as much to remove a row as it read of it. So
such a deletion needs room, and must be made in parts. The reproduction's 100 rows are still refused, where 30 to 50 pass.

**Also tried.** A build let any deletion by keys begin, remove one piece in each epoch, and wait whenever space was short. In one run each it deleted 100, 300 and all of the reproduction's rows.
But after another program had kept the disk full for 16 s, the `DELETE` had no answer within a minute. It cannot be taken back, and its table is locked meanwhile, which is worse than a refusal.

**Cost.** A new kind of piece in the staging area. The statement finds its rows twice.
