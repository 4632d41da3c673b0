# N134: a large transaction on a short disk made all its source's reads hang

**Found by** a tester of the operator's tools.

**How it showed.** While inserts filled the disk, a point read of another table of that source waited until it was cancelled.

**Cause.** Prior versions were given up once any disk was three quarters full, whatever they took.

**Fix.** They go only if pinned versions and dropped relations take much of such a disk. Reads then get `57P03` while the source is held. Never giving them up could keep a `DROP` from freeing the disk.

**Test.** `DiskHogsTest` has the rule.
