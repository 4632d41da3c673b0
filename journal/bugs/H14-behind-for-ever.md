# H14: a short pause left the tables behind for ever

**Found by.** A tester of storage.

**How it showed.** After a pause of 3 s, small nodes that had kept up with 24,000 events of 1 kB a second fell further behind, on idle CPUs.

**Cause.** An epoch may take only so many bytes, and being behind made epochs up to five times as long. So the cluster took in a fifth of
what it had.

**Fix.** Workers report when an epoch was full. Each such epoch shortens the next, down to the usual length, and each other one lets it grow
again.

**Test.** `EpochSizerTest`.
