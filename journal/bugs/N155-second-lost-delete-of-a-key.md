# N155: a key's second lost delete went unseen

**Found by** the tester of sources, a model, who tried this round's fixes.

**How it showed.** A lost delete was accepted and sent again. The key came back, lost its next delete, and was served for good.

**Cause.** The accepted loss was a sum of prints of keys, which the second loss matched.

**Fix.** The sum includes the 16 bits of each row's version, which hash its stored value with its record's time.

**Test.** `KafkaLogTest.aKeyThatHasVanishedStopsTheSourceWhateverTheSettingsSay`, where the key returns with the same value.

**Cost.** One such second loss in 65,536 still matches, as does a record that is sent again with the same value and the same time.
