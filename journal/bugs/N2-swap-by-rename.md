# N2: a swap by `RENAME` left confirmed writes in the old table

**Found by** a tester of release 0.6.0's teams and transactions.

**How it showed.** A transaction copied a table, renamed it away, and gave the copy its name. Writes that were confirmed meanwhile stayed in the old one, with no `40001`.

**Cause.** A table counted as given up only if it was *read* under another name than its committed one.

**Fix.** It counts as given up if values have left it, and its qualified name at the end of the transaction is another. That includes `SET SCHEMA`.

**Test.** `InterleavingsTest`.

**A wrong guess.** The first design treated a table that was only updated in the same way. `ConflictTest.aTransactionsOwnRenameIsNoConflict` shows why not: nothing of it can be in a copy, and its rows keep their own conflicts.
