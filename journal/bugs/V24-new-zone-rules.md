# V24: new rules of a time zone corrupted views by local day

**Found by** a tester of the operator's tools.

**How it showed.** After an update of Java, deleting a delivery left a phantom group and a negative total.

**Cause.** The retraction fell on another day than the row had, and nothing recorded the rules.

**Fix.** Each operator that computes retractions in a zone notes a checksum of that zone's offsets. If it differs after a start,
the view fails with `55000` until it is replaced, which builds only that operator and those above it again. Other zones' changes
do not matter, and nor do operators that only add up events. Rules that change in the same step as the upgrade to this release
cannot be noticed.

**Test.** `ChangedMeaningTest.theRulesOfAZoneChange`.

**Cost.** One stored key for each such operator and zone. A view fails even if none of its rows lies in the period that has
changed.
