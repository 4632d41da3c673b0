# Q24: two copies of the same rows differed

**Found by** a tester of plain SQL.

**How it showed.** After `CREATE INDEX`, a correlated subquery over `array_agg` found nothing. Two uses of a `WITH` query
disagreed, and subqueries over `pg_stat_activity` gave 0.

**Cause.** Such rows are computed twice, and the copies are joined by value. Only one copy read the index, so it collected in
another order. A system table was read for each copy, and worked out its times anew.

**Fix.** `Sorts.withoutTies` now also orders the elements of a collection: by any order that their rows were given, and then by
what is collected of those rows ([Q30](Q30-collections-lose-their-pairing.md)). The decorrelator applies it whenever it copies its outer rows. A run reads each system table once, and a session's
times no longer move.

**Test.** `rows-computed-twice.case`.

**Tried in vain.** Computing the rows once was ruled out, since conditions could then no longer reach an index through the outer
rows.

**Cost.** Such collections sort by longer keys.
