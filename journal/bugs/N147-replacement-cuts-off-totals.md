# N147: a replacement cut another team's totals off from their source

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** A view's owner pointed it at an empty table. The sums above it were gone for good, and `CASCADE` then dropped them.

**Cause.** Builds compare only the logs that a new version reads, and `ChangeRules` protected others' views only from `history = 'discard'`.

**Fix.** A replacement needs the ownership of each materialized view that would lose a log and gain none. `CutViews` goes by what the plans scan. A view that gains a log instead is moved, and its build checks that no event is lost.

**Test.** `OthersSourcesTest.noReplacementCutsAnotherTeamsTotalsOffFromTheirSource`.

**Cost.** As with [N12](N12-cascade-destroys-totals.md), that team or an administrator has to agree, even while Kafka has all events.
