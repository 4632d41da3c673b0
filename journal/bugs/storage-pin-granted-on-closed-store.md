# A pin was granted while a full disk's store was closed

**Found by** a suspicion from reading the code, which a unit test then showed.

**How it showed.** A worker whose disk had overrun was `faulty` for 3 s, and `pin_epoch()` succeeded meanwhile.

**Cause.** Only workers that are up counted for the fullest disk, and a closed store cannot measure its disk.

**Fix.** For up to 20 s, a worker counts with what it reported before its present fault. One that stays broken does not keep backups from
running.

**Test.** `PinLimitsTest`.

**Tried in vain.** At first the old figure was kept after the worker had returned. The simulation cut that worker off, and a pin was
refused on a roomy disk.

**A stale figure.** The simulation later had a pin refused 6 s after the disk was freed. The store had been opened on the full disk, and had failed at once.
No epoch came to show that, so it stayed in service with its first measurement. A failed store now goes on measuring (`FullDiskTest`), and
one that has been so for 3 s is opened again without a pause.
