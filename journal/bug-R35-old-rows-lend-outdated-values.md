# R35: a row of an earlier release lent an outdated large value

**Found by** a model that read release 0.4.0.

**How it showed.** After a gap, Debezium's placeholder took its value from a row whose key may have been written with other bytes, as in [K13](bug-K13-outdated-large-value.md).

**Cause.** Rows from before 0.4.0 have no hash of their key's bytes, and that counted as a match.

**Fix.** It counts as a difference. Without a gap such rows lend as before.

**Test.** `RepeatedChangesTest.itsRowsLendNoValueAfterAGap`.

**Not reproduced.** A backup of 0.2.0 lacks its sources' stops ([K2](bug-K2-restore-forgets-stop.md)), and was thought to resume them. K2's steps were run under 0.2.0, and the backup was restored with 0.4.0
and with this release. The source stopped again, since it still stands before its gap, and nobody has watched the topic's settings since the backup.
A backup of 0.1.0 is untried, since those steps did not show its source stopped.
