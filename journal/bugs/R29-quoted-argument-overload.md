# R29: a quoted argument called the wrong overload

**Found by** the review of 5b9c50d9.

**How it showed.** `fee('2027-01-05', 1000)` called `fee(text, float8)` and not `fee(date, int)`.

**Cause.** Users' functions had a resolver of their own, which counted a quoted literal as an exact match for text. A third rule then chose between its winner and the built-in one.

**Fix.** `Resolution` has PostgreSQL's steps once, and gets both kinds of candidate together. It also knows `varchar` as a string, and compares arrays by their elements.

**Test.** `function-of-quoted-arguments.case`. I also compared 3,120 random calls of random overloads with PostgreSQL 15.

Eleven of those differed, all with a bare `NULL` passed to a user's overload of a built-in name, such as `to_char` or `array_length`. PostgreSQL has further built-in candidates there.
I compared every built-in name's forms with `pg_proc`. The seven that are absent now count as candidates, and so does an array's parameter for an untyped argument. A call that means one of them fails
(`function-beside-absent-built-in.case`, which was the expected failure). Refusing those forms outright was my first plan, but it would have hidden a user's own `to_char(int, text)`.
