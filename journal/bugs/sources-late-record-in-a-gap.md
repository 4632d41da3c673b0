# A record that was read late let a value be taken across a gap

**Found by** a tester of the fixes to the sources.

**How it showed.** A key had been in three partitions. Compaction had removed a change of its large value from the second, before the
first read. If that partition was read last, the row kept the value from the first.

**Cause.** A record that came in its turn took no value from another partition across such a gap. One that came late was judged by a weaker rule.

**Fix.** `PartialUpdates` has one rule for both.

**Test.** `UnknownValuesTest.itAlsoHidesThemIfItsRecordIsReadAfterTheKeysLast`.
