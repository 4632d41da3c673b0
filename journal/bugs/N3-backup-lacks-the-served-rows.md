# N3: a backup lacked the rows that a half-applied source served

**Found by** testers of release 0.6.0's operations and PostgreSQL source. It was known in part as R190.

**How it showed.** A source stopped, or lost its server, inside a large transaction. Queries got the rows from before it. A single copy succeeded, but its restored tables gave `57P03`. A continuous backup deleted its last point that had them, and showed `running`.

**Cause.** Those rows are a prior version, which a restore dropped. The check that should have refused a single copy asked whether the source was moving, and not whether it was whole.

**Fix.** [Backups keep prior versions](../prior-versions-in-backups.md). A continuous backup of 0.6.0 has them too, so it now restores them.

**Test.** `PostgresHalvesTest.copiesOfBothKindsHaveTheRowsThatWereServed` restores a continuous backup, takes a single copy of that, restores it onto three nodes, kills one, and ends with a new snapshot. `BulkLoaderTest.anEarlierEpochHasItsOwnRows`.
The test of the kind is `PostgresHalvesTest.whatWasReadableReadsTheSameInACopyAndUnderAPin`, for each of the three ways to be half applied. It runs on real processes, since the simulation has no such source.

**What is left.** A view that also reads other inputs has no prior version, in the original or in the copy, until the source goes on. A single copy that 0.6.0 took at such a moment lacks the rows for good.

**The leads of this kind.**

| Lead | Result |
| --- | --- |
| Windows close over half a transaction whose source stands | By reading, the planner of watermarks took such a view for finished. It now asks `CommittedEpoch.isWhole`. It was not reproduced, and has no test: `EMIT ON WINDOW CLOSE` over such a table is refused with `0A000`. |
| Views keep their prior versions across DDL | By reading, harmless. A replacement has a new id, and so no prior version. Widening a table changes no stored byte. |
| A build is published in that state | So it is: that is what is left of [R143](R143-needless-postgres-stops.md), which stays open. A widening needs it, since it may be the only way to the next snapshot. |
| Subscriptions pin such an epoch | Kept on purpose. They have just read their query there, and a view that they do not read must not cost them their way to resume. |
| `Uncompared` and `AheadOfTime` can be pinned | Those relations show as `failing`, which the promise of pins leaves out. |
