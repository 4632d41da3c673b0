# N132: `wait_for_lsn` returned at once after a failover

**Found by** a tester of the operator's tools.

**How it showed.** A position of the promoted standby lay below what the old primary had sent, so the wait returned without the sale.

**Cause.** Positions were compared without asking whose they were.

**Fix.** The wait also needs a sighting from after its call, as `wait_for_offset` does. The monitor gives one only through a connection whose server has the slot at the committed position, which no reader confirms to another history. A timeline would not have told a restored disk.

**Test.** The test of [N130](N130-resume-follows-an-older-copy.md) waits for an old position at the copy.

**Cost.** A wait takes up to one round of the monitor longer, which is 200 ms. For a paused source it may last until `RESUME`, if the leader or the server has restarted since.
