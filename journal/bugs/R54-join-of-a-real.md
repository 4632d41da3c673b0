# R54: a join of a real with another number compared every pair

**Found by** the review of 5b9c50d9.

**How it showed.** 70,000 rows a side timed out, and a view got `54000`.

**Cause.** A `real` and a `double precision` are compared without a cast, and only values of one kind make a key.

**Fix.** `Typing` casts the `real` in such an equality, unless a side is constant. That covers `USING`, `IN` and correlated subqueries too.

**Test.** `join-of-real-and-other-numbers.case`.

**Cost.** A stored view keeps its slow join, which is right. Its replacement builds that join again.
