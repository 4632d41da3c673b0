# K17: only the last incomplete update of an epoch was recorded

**Found by** a tester of the connectors.

**How it showed.** Two updates of one key lacked a value, and `tidemark.rejected_events` listed one.

**Cause.** Only each key's winning record was looked at.

**Fix.** `PartialUpdates` judges each record in turn.

**Test.** `incomplete-updates-of-one-epoch.case`.
