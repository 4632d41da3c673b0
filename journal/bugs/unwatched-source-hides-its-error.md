# Just after a start, a source's error hid its cause

**Found by** `ContinuousBackupTest.theManualsDrillWorksOnS3`, which failed once on a busy machine.

**How it showed.** A restored source's `error` was "it is not watched yet", where it should have named the missing password.

**Cause.** By reading: a leader began to watch its sources only when it first planned or reviewed its epochs, but answered reports before that.

**Fix.** A report begins the watch. Only that test shows it, and only if it loses the race.
