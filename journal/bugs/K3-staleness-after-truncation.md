# K3: `max_staleness` passed after a log had lost its tail

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** A stopped source lacked ten new events, and queries passed while the log's end lay below its offset.

**Cause.** Any offset at or beyond the end counted as proof.

**Fix.** An end proves nothing if it lies below offsets that were committed before it was asked for, or if the source has stopped.

**Test.** `LogEndsTest`.
