# N54: a stopped source's table failed every epoch

**Found by** a tester of release 0.6.0's PostgreSQL connector.

**How it showed.** A followed table failed for memory and its source stopped, but every later epoch rolled back too.

**Cause.** The leader halted the source's id, while the work that failed was stored under the table's.

**Fix.** A relation that has stopped its stream is halted by its own id for as long as the stop lasts. If it fails even so, it is left out of the dataflow. A view's changes also ask for room before their buffer grows ([N56](N56-cleaning-a-log.md)).

**Test.** `ViewFailuresTest.aFollowedTableThatKeepsFailingIsHaltedByItsOwnIdUntilItsSourceResumes`.
