# O5: a blocking snapshot turns rows back

**Found by** a tester with a real Debezium on PostgreSQL. It is not fixed.

**How it shows.** A stock that went 9, 5, 0 was served as 9, 0, 5, 0, with no crash and no repeat.

**Cause.** A Debezium that is behind snapshots the present, and then streams the older changes. The key has never had them, so each is applied. The last one restores the row.

**Why no rule was added.** The only sign is that the change is dated before the snapshot's row, and [that does not show that the snapshot has it](../repeated-changes.md).
A snapshot is dated when its table is read, or by Debezium's clock. So a change that commits while a snapshot runs has the same sign, and is not in it.

| A change that is dated before its key's snapshot | If the snapshot has it | If it does not |
| --- | --- | --- |
| Is applied, as now | The row goes back until Debezium has caught up. | Right. |
| Is passed over | Right. | The change is lost for good. |
| Leaves the row unknown | The row is withheld until a change equals the snapshot's row. | The row is withheld until its next change, after an ordinary first snapshot. |

These were weighed by reading, and not built.

**Test.** `testing/known-bugs/sources/blocking-snapshot-turns-a-row-back.case` is expected to fail.
