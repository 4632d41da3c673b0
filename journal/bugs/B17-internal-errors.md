# B17: internal errors in EXPLAIN and pg_views

**Found by** a tester of views, and a tester of the operator's tools.

**How it showed.** `EXPLAIN MATERIALIZED VIEW` gave `XX000` for a view that had kept state in a replacement. A view of 0.1.0 with `a < 5 within`
in its select list could not be read, and broke `pg_views`.

**Cause.** `ViewExplanation` added a copy of the view to the catalog, which took over state from a version that was gone. `WITHIN GROUP` had made
`within` a name that needs `AS`.

**Fix.** Such a view is explained where it is. `within` needs no `AS` again. No other word of 0.1.0 has lost that.

**Test.** `explain-view-that-kept-state.case`, `sql-column-named-within.case`.
