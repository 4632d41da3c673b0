# N156: a source made from SHOW CREATE read earlier events in the later unit

**Found by** a tester of this round's fixes to Kafka sources. No release has it.

**How it showed.** After `timestamp_unit` had gone from seconds to milliseconds, a copy of the source put the earlier events in 1970. Bytes in an earlier encoding were misread too.

**Cause.** [N11](N11-copy-takes-over-rejected-offsets.md)'s fix took the lists of former units and encodings for the source's past. They describe what the topic holds.

**Fix.** `SHOW CREATE` has them again, so a copy refuses such values as in 0.6.0.

**Test.** `SourceTextsTest.copyLacksThePastButKnowsFormerUnits`.
