# L15: a transaction archived a table, and truncated rows that it had not seen

**Found by.** A tester of writes.

**How it showed.** Rows that were confirmed between the copy and the commit were in neither table.

**Cause.** TRUNCATE removes the rows that the table has at the commit, and nothing compared those with what the transaction had
read.

**Fix.** `WriteHistory` keeps the epoch of each table's last write. If the transaction has read the table that it truncates, its
`Terms` ask that this is not later than the reading. A TRUNCATE of an unread table still never conflicts.

**Test.** `ConflictTest.aTableThatWasReadIsNotThrownAwayWithRowsThatCameLater` and `theReadsOfAnImplicitTransactionCountToo`.
