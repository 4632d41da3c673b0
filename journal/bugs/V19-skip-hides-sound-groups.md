# V19: switching `on_error = 'skip'` on hid sound groups

**Found by.** A tester of views.

**How it showed.** After the manual's cure for a bad event, groups whose aggregates were all 0 or NULL were missing.

**Cause.** A view that skips hid each group with empty accumulators and an error trailer. But every group of a batch got the
trailer if one had an error. And a group with a real error may have sound rows that leave its accumulators empty, which its state
did not show.

**Fix.** `EventErrors` writes a trailer only for a group with an error, and one more byte if that group has a sound row. Nothing
is noted for each row until a batch meets its first error. A view that release 0.2.0 switched goes on reading old trailers as it
did (`FailedGroups.SKIP_AS_FIRST_KEPT`), since it would otherwise take back rows that it never added. Its hidden groups return
with their next event, or with its next replacement.

**Test.** `KeptStateTest.skippingHidesOnlyTheGroupsWithoutASoundRow`.

**Cost.** The trailer's format has changed, and old ones are still read. A group that an earlier release stored with a real error
and empty accumulators is taken to have no sound row.
