# N22: accepting one gap turned the comparison of keys off for good

**Found by** a tester of release 0.6.0's streams.

**How it showed.** An upsert source had once been resumed with `history = 'available'`. It later missed a delete, kept the row, and stayed `running`.

**Cause.** A row whose delete was accepted as lost would have stopped the source at every later comparison, so there were none.

**Fix.** Right after an acceptance the keys are compared once, and each partition keeps the sum of the prints of those that are missing. Later comparisons pass if they find that sum, or no missing key. A comparison that stops the source notes its sum too, so each acceptance gets further.

**Rejected.** Excusing the rows from before the accepted gap would excuse any later delete of them. A list of the keys has no bound, and would be in every commit.

**Test.** `KafkaLogTest.aKeyThatHasVanishedStopsTheSourceWhateverTheSettingsSay`.

**Cost.** One reading of the topic after each acceptance, and after the upgrade for a source that has had one. If only some of the missing keys get new records, the source stops once more at its next gap.
