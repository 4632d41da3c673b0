# B26: an outdated retention stopped a source

**Found by.** A tester of the fixes to the cluster and to the reading of Kafka.

**How it showed.** The setting had been raised from 10 s to a day, and a pause of 15 s stopped the source.

**Cause.** [H2's fix](H2-source-stalls-while-running.md) let a reader judge by the setting that it had last seen.

**Fix.** An outdated setting may pass a fetch, but is asked for again before it stops one.

**Test.** `TombstonesTest`, which came with [K27](K27-old-answer-stopped-a-source.md).
