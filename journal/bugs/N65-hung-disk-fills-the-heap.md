# N65: a node whose disk hung ran out of heap

**Found by** a tester of release 0.6.0's commits.

**How it showed.** A node of 4 GiB with 1,024 shards died some minutes after its fsyncs began to hang, although it had been left out.

**Cause.** It began a sync for each epoch, and each kept a list of all replicas' heads until it ended. Only the deltas' own bytes were bounded, and these were nearly empty.

**Fix.** At most 16 syncs run. The next begins when one ends, and covers all that was applied meanwhile.

**Not chosen.** One running and one waiting sync would do for memory, but a sound disk has a few epochs under way, and their commits should not wait for each other.

**Test.** `ReplicaManagerTest.aDiskThatHangsGetsFewSyncsAndThenCatchesUp`. The tester's script takes ten minutes, and was not run again.
