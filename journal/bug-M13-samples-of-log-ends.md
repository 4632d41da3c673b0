# M13: unread sources fill the leader's heap

**Found by.** A tester of the connectors.

**How it showed.** 40,000 partitions in sources that were not being read killed the leader.

**Cause.** It kept 512 samples of every partition's end.

**Fix.** The samples of a source are bounded by their offsets, and hold nothing else.

**Test.** `LogEndsTest.aSourceOfManyPartitionsThatIsNotReadKeepsFewSamples`.

**What is left.** The reproduction still kills the leader, of a second cause. Its heap then holds 4.8 million map entries, most likely the
offsets and marks of every partition in workers' reports that wait for the coordinator's loop.
