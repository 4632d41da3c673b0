# R31: grouping sets took a part that nobody wrote for a key

**Found by** the review of 5b9c50d9.

**How it showed.** With the sets `(status)` and `(status = 'paid')`, `CASE status WHEN 'paid'` read the second key, which is NULL in the first set.

**Cause.** Keys were matched after `CASE`, `NOT IN`, casts and functions had been written out.

**Fix.** The binder notes which values stand in the text, and `HiddenParts` marks any other part that equals a key. Such a part is computed from its own columns, and means the key only if
those are not grouped. As in PostgreSQL, the halves of `BETWEEN` and the casts that it also adds count as written.

The lead on `FULL JOIN … USING` was the reverse: a merged column hid that it is `coalesce(a.k, b.k)`. Grouping sets now see that.

**Test.** `aggregate-sets-match-only-written-keys.case`.

**Left.** PostgreSQL 15 matches keys after some rewriting of its own. With `NOT (key)`, `(a, b) = (1, 2)` and `x IN (1, y)` we go by the text, and so can differ from it.

**A lead that is no bug.** Two testers saw other rows than PostgreSQL's where a function's body equals another key. PostgreSQL 15 inlines the function, and then takes one key for the other.
With the same functions in PL/pgSQL, it gave Tidemark's rows in all six of my queries. I did not have the testers' own.
