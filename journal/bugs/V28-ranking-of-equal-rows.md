# V28: a ranking of equal rows lost all of them

**Found by** a tester of bursts and replacements.

**How it showed.** After a replacement that kept its groups with a hidden count, 400 events that changed nothing visible took a
ranking from 60 rows to none.

**Cause.** Each event retracted a row and added an equal one. `AppendedTopN` cut the insertions down to the limit, and kept all
retractions.

**Fix.** It nets its input first whenever that has retractions.

**Test.** `NettedChangesTest.equalRowsThatComeAndGoKeepTheirPlaces`.

**Cost.** One more encoding and hash of the changes of a ranking over groups.
