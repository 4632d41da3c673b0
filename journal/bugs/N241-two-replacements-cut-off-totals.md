# N241: two replacements cut another team's totals off

**Found by** [the tester of rights and catalogs](../runs/tested-rights-and-catalogs.md).

**How it showed.** One transaction pointed a view at a third source, and then at one of its first two. Another team's total of 99 became -1 for good.

**Cause.** [N147](N147-replacement-cuts-off-totals.md)'s rule took each step for a move, which it leaves to the build. The build sees only their sum, which was no move.

**Fix.** `RepeatedReplacements` also compares each later version with the one that the transaction began with, by the same rule.

**Test.** `OthersSourcesTest.noReplacementCutsAnotherTeamsTotalsOffFromTheirSource`.

**Cost.** A step that cuts is refused even if a later one would undo it. The error can come as late as the commit.
