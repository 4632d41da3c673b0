# N201: a padded column passed for text

**Found by** the tester of this round's fixes of the PostgreSQL source.

**How it showed.** A key went from `text` to `char(5)`. After the advised snapshot, a lookup found nothing and a joined revenue was 7 for 12.

**Cause.** Every type was taken to fit `text`. But PostgreSQL sends `'AB1  '` for `'AB1'`, and likewise `t` for `true` and `1.50` for `1.5`.

**Fix.** Besides text, only integers, `uuid` and JSON fit it. For others the snapshot is refused. A table in which 0.6.0 has stored padding stops its source. Cutting the padding instead would no longer have found those stored keys.

**Test.** `PostgresMigrationsTest.textDoesNotTakeValuesThatComeRespelled`. None has a table of 0.6.0.

**Cost.** A column that goes from `text` to a date, say, needs a new source. A domain is still `text` with PostgreSQL's spelling, also one over `char(n)`.
