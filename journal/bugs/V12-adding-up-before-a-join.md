# V12: adding up before a join failed unmatched rows, and missed NaN

**Found by** the review of 14958fd2.

**How it showed.** `date_trunc(unit, ts)` failed for a row without a partner. `sum(n * price)` gave Infinity for terms of both
signs, where the query gives NaN.

**Cause.** `EagerAggregation` took periods and `numeric` arithmetic as unable to fail, and multiplication as distributive.

**Fix.** What can fail is caught, and its error becomes a key of the partial aggregate, which is raised after the join. For a
factor without a declared precision, the partial aggregate also counts its terms by sign. Only views of layout 2 do so. Stored
views keep their rules, and so take back each row as they got it.

**Test.** `UnreachedErrorsTest.addingUpBeforeAJoin…`.

**Cost.** Arithmetic on a `numeric` without a precision is computed twice there, and such a factor adds two counts to each partial
result.
