# H44: a slowed view took minutes over the burst of one key

**Found by** the last check of 0.4.0. A review of the design named the cause.

**How it showed.** A join's backfill of 600,000 rows with one key got its view slowed. After a change of their partner it could not be read for over 45 s.

**Cause.** A slowed view's allowance was divided among all shards, and one key lies in one of 256.

**Fix.** The plan says in how many shards the last commit left a burst, and those share it, with room for eight times as many. Each worker's bound stays.

**Test.** `SlowedViewsTest.theBurstOfOneKeyGetsTheShareOfIdleShards`.

**Left.** Why the backfill fails at times was not traced. The one real run after the fix took 4 s, but its view was not slowed, so it proves nothing. The known issue stays until a run does.
