# B19: `ADD COLUMN` or `DROP INDEX` ended a large subscription

**Found by** a tester of pins and subscriptions.

**How it showed.** It got `54000`, and could not be resumed from its pin.

**Cause.** Any new plan made the gateway compare both whole results.

**Fix.** `Followed.Chain` states a linear query in terms of the stored columns. While that stays equal, shards go on sending only
the changed rows.

**Test.** `StreamChangesTest.aLargeStreamOutlastsAnAddedColumnAndADroppedIndex`.
