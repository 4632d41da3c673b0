# A pin was granted while a full disk's store was closed

**Found by** a suspicion from reading the code, which a unit test then showed.

**How it showed.** A worker whose disk had overrun was `faulty` for 3 s, and `pin_epoch()` succeeded meanwhile.

**Cause.** Only workers that are up counted for the fullest disk, and a closed store cannot measure its disk.

**Fix.** For up to 20 s, a worker counts with what it reported before its present fault. One that stays broken does not keep backups from
running.

**Test.** `PinLimitsTest`.

**Tried in vain.** At first the old figure was kept after the worker had returned. The simulation cut that worker off, and a pin was
refused on a roomy disk.
