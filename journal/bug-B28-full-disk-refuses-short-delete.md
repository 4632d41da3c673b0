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

**Left.** A row without a primary key is its own key, and an index or a view may store as much to remove a row as it read of it. So
such a deletion needs room, and must be made in parts. The limit is an upper bound: an index that stores only a short key to
remove a wide row is counted with the whole row.

**Cost.** A new kind of piece in the staging area. The statement finds its rows twice.
