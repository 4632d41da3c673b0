# V26: a long ranking of groups lost its last row

**Found by** a tester of bursts and replacements.

**How it showed.** In a top 2,000 of a source's groups, an event for the group in place 2,000 removed it, and a wrong group took
the place later.

**Cause.** The group's new form sorts just after the last segment. `LongLists.apply` judged it by the number of rows before the
old form was retracted, took it for a loser, and forgot it.

**Fix.** Rows after the last segment are judged once the segments have taken their changes.

**Test.** `NettedChangesTest.theLastOfALongRankingMayChangeWithoutMoving`.

**Cost.** The summaries of a long list are read once more in each epoch that changes it.
