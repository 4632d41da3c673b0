# V22: three rankings over tied rows lost rows

**Found by** a tester of views.

**How it showed.** A view with three rankings over a `DISTINCT ON` lost a seller who had two reports for the last day.

**Cause.** `SharedRankings` computes the rows once for each ranking that it joins, and each copy broke the tie by the columns that
it needed.

**Fix.** The rows go through `Sorts.withoutTies` if any ranking is joined.

**Test.** `rows-computed-twice.case`.

**Cost.** Stored views keep their plans, and so have to be built again.
