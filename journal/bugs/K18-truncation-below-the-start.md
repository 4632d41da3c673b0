# K18: a lost tail went unnoticed below a start, and in a replay

**Found by.** A tester of sources and offsets.

**How it showed.** A source that began at `'latest'` skipped new events after Kafka had lost its tail. A replacement during a pause swapped
counted events for others.

**Cause.** Start offsets had no leader epoch to check, and a replay was given none.

**Fix.** The monitor takes the leader epoch with the offset. A replay fails at a record that lies before the live offset and was written
under a later leader. Skipping a gap in one partition keeps the others' epochs.

**Test.** `KafkaRulesTest.afterAnOutageReadingGoesOnUnlessTheLogLostWhatWasRead`.

**What is left.** The offset after a gap has no epoch until a record is read. It is the log's start, which only a replica that lacks the
whole log could fall below.
