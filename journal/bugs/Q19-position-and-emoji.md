# Q19: a shared plan ignored a position, and regexp_replace split an emoji

**Found by** a tester of clients and a tester of views.

**How it showed.** `ORDER BY t.from, 3` did not sort by the third column. `regexp_replace(…, '\s*', '-', 'g')` left two question
marks.

**Cause.** `LiteralLifter` took the column for a keyword, and made the position a parameter. After an empty match RE2 steps on by
one UTF-16 unit.

**Fix.** No word after a dot is a keyword. The search steps on by a whole character, in [new plans](Q10-three-functions.md).

**Test.** `FingerprintTest`, `agreeing.sql`, `RevisionsTest`.
