# H10: a slow view holds commits, and a huge join stops its view

**Found by** the review of 14958fd2.

**How it showed.** One slow view holds all commits through five overruns. A join of over 250 million pairs stops its view until it
is replaced. A leader without a worker does not notice that it is cut off from Kafka.

**Cause.** The first two are deliberate limits, in `Overruns` and `PacedJoin`.

**Fix.** Only in part: replacing a view whose join has stopped now keeps the operators that the join does not feed, as in
[L7](bug-L7-suspension-loses-totals.md). The limits and the leader are as they were.

**Test.** `SuspensionTest` covers the shared rule. There is none for a stopped join.
