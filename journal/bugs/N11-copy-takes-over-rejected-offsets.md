# N11: a source made from SHOW CREATE rejected good events

**Found by** a tester of release 0.6.0's streams.

**How it showed.** A source was created again for a new topic, from its shown text. That had `rejected_offsets = '0:1'`, so the new topic's second order was in no view.

**Cause.** A source's options also hold its past, and `SHOW CREATE` left out only some of that. It also printed `former_lengths` and the followed mirrors.

**Fix.** `WrittenOptions` lists what the server writes, and only the rest is shown. `key_version` stays only where a copy would otherwise read other keys.

**Test.** `SourceTextsTest`.

**Cost.** A copy on the same topic stops at the bad event again.
