# S7: one user could take all pins or all scans

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** A user without grants took all 128 pins, and backups failed. One idle session held all 256 places for scans.

**Cause.** The limits did not know who asked.

**Fix.** The last eighth of each shared limit is for administrators: pins, scans, held epochs and sessions' memory.

**Test.** `ReserveTest`.

**Cost.** Other users meet each limit an eighth sooner. They can still crowd out each other.

**A sibling.** A tester of this fix took over an administrator's pins beyond the users' share, by pinning the same epochs. The limit now holds for
those too. That has no test.
