# K1: a setting that changes between two looks hid a delete

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** A node is frozen for 3 s, in which `delete.retention.ms` is lowered, the cleaner meets an unread delete, and the setting is raised again. The key stays.

**Cause.** The source sees a day's retention at both looks, and a gap. Either the cleaner removed an overwritten value, or it removed that delete. Kafka gives settings no version,
and a removed record leaves no key. A stop would hit every upsert source that trails the cleaner. Stopping after each short break in the watch would narrow the window from 5 s to 0.2 s,
but stop sources at ordinary failovers.

**Fix.** A gap now waits for [a comparison of the stored keys with the topic](../comparing-keys.md). That case then stops the source, which names the key.
A source of an earlier release gets one comparison after the upgrade, which found the delete that 0.1.0 had missed (R35).

**Test.** `KafkaLogTest.aKeyThatHasVanishedStopsTheSourceWhateverTheSettingsSay`, `ClearanceTest` and `KeyComparisonTest`.

**What is left.** [No comparison shows](../comparing-keys.md#what-it-cannot-show) a delete in another partition than its key's row, or of a key that retention had taken.
`testing/known-bugs/sources/unseen-retention-hides-a-delete-in-another-partition.py` shows the first.
