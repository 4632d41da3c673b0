# V2: switching `on_error = 'skip'` on lost the failed group under a ranking or join

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** The group stayed missing, and its next event suspended the view.

**Cause.** The kept aggregate began to show the group's sound rows, but the kept operator above it had never got them.

**Fix.** `KeptFailures` names, for each operator that could be kept, where no row may have failed. An operator above an aggregate
with failed groups is built again from the kept groups whenever the way of reading such groups changes.

**Test.** `KeptStateTest.skippingGivesAFailedGroupToWhatLiesAboveIt`.

**Cost.** If that operator joins the groups with a source's events, it needs that source's history.
