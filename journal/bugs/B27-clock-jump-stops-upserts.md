# B27: a clock jump stopped an upsert source at every gap

**Found by.** A tester of the fixes to the cluster and to the reading of Kafka.

**How it showed.** The leader's clock was a year ahead for 3 s. From then on the source stopped at each gap from compaction.

**Cause.** [K1's fix](K1-missed-compacted-deletes.md) kept the largest moment that it had ever computed.

**Fix.** That moment is never later than the present.

**Test.** `EpochPlannerTest`.
