# Q30: the collections of one group no longer paired up

**Found by** a tester of the fixes to views. The fix of [Q24](Q24-two-copies-that-differ.md) caused it, and no release had it.

**How it showed.** `array_agg(item), array_agg(qty)` were each sorted by their own values if the query had a correlated subquery or
used the `WITH` query twice. So 30 apples became 10 apples.

**Cause.** To make two copies of a collection equal, `Sorts` broke its ties by its own elements.

**Fix.** All collections of an aggregate break ties by the same keys: the columns that any of them reads. A computed column that can
fail is replaced by its arguments.

**Test.** `collections-pair-up.case`.

**Cost.** Such collections sort by longer keys.
