# R35: a row of an earlier release lent an outdated large value

**Found by** a model that read release 0.4.0.

**How it showed.** After a gap, Debezium's placeholder took its value from a row whose key may have been written with other bytes, as in [K13](K13-outdated-large-value.md).

**Cause.** Rows from before 0.4.0 have no hash of their key's bytes, and that counted as a match.

**Fix.** It counts as a difference. Without a gap such rows lend as before.

**Test.** `RepeatedChangesTest.itsRowsLendNoValueAfterAGap`.

**The backups.** Those of 0.1.0 and 0.2.0 lack their sources' stops ([K2](K2-restore-forgets-stop.md)). Each case was run once with the built release, and restored with this one.

| Release | The source met | After the restore |
| --- | --- | --- |
| 0.2.0 | A delete that compaction removed | It stops again. |
| 0.1.0 | The same | It runs, with the deleted key. That release never stopped there, so no stop was lost. |
| Both | A log that was truncated and grew back | It stops again. |
| 0.2.0 | The same, and then retention up to exactly its offset | It runs, and has 101 of 111. |

**What is left.** The last case, which `testing/known-bugs/upgrade/old-backup-forgets-a-hidden-truncation.py` shows. Its backup and its log are just those of a source that had read everything before retention removed it, as in K46.
The key that 0.1.0 kept is left too, after an upgrade as after a restore. That release stored no sign of the delete that it missed.
