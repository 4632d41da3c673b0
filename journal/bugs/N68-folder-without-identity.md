# N68: the one command refused a folder without `identity`

**Found by** a tester of release 0.6.0's commits.

**How it showed.** A node that was killed at its first fsync never started again with `--create-cluster`. Nor did one whose damaged `identity` had been deleted, as its error advises. A class cache that a power cut had zeroed crashed the JVM.

**Cause.** Only `identity` made a folder a node's, although `lock` is written before it. The cache was renamed without an fsync.

**Fix.** Either file does. The cache is synced before it gets its name.

**Test.** `CreationsTest.theOneCommandStartsOnAFolderThatHasNoIdentityYetOrAnyMore`. The sync has none, since it takes a real power cut.

**Cost.** `--create-cluster` now also takes a foreign folder that has a file named `lock`, as a start without that option always did.
