# L29: a worker on the coordinator's old disk vouched for its log

**Found by.** A tester of the fixes to the cluster and to the reading of Kafka.

**How it showed.** A machine with a sole coordinator and a worker returned from an old copy, and served 1 of 21 rows.

**Cause.** [L4's fix](L4-sole-coordinator-old-disk.md) discounted only the coordinator's own process.

**Fix.** Where commits need two machines, it discounts all workers of its machine.

**Test.** `OldDisksTest.theWorkersOfASoleCoordinatorsMachineDoNotVouchForIt`.
