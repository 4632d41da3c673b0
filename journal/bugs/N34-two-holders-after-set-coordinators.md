# N34: a lock had two holders after `set_coordinators`

**Found by** a tester of release 0.6.0's operations.

**How it showed.** One coordinator became three. The two new ones gave a rival the lock that the first had leased.

**Cause.** A coordinator refrained from new grants only after its own start. Nodes that had been up for long made a majority that had never heard of the holder.

**Fix.** That quiet time begins anew with each era. A claim names its gateway's era. A coordinator that knows a later one does not answer, so a holder cannot go on renewing with former coordinators. Votes of different eras are not added up.

**Test.** `LockHandoverTest.newCoordinatorsGiveNobodyALockThatIsHeld`.

**Cost.** New locks wait for 28 s after a change of the coordinators.
