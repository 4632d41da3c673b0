# V17: some views of 0.1.0 that may be wrong still answer

**Found by** the review of 14958fd2.

**How it showed.** The changelog names two kinds: views of a Debezium duration, and views that use a `WITH` query twice with ties.

**Cause.** Their stored rows or plans are from before the fix.

**Fix.** None. The catalog does not say whether an `interval` came from a Debezium duration, and a plan does not say whether its
rows tie. Failing all views that might be affected would take away sound totals, whose history may be gone.

**Test.** None.
