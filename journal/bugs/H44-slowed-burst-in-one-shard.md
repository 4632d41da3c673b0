# H44: a slowed view took minutes over the burst of one key

**Found by** the last check of 0.4.0. A review of the design named the cause.

**How it showed.** A join's backfill of 600,000 rows with one key got its view slowed. After a change of their partner it could not be read for over 45 s.

**Cause.** A slowed view's allowance was divided among all shards, and one key lies in one of 256.

**Fix.** The plan says in how many shards the last commit left a burst, and those share it, with room for eight times as many. Each worker's bound stays.

**Test.** `SlowedViewsTest.theBurstOfOneKeyGetsTheShareOfIdleShards`.

**On real nodes.** With 1 GiB the view was not slowed in two runs, which prove nothing. With 640 MiB it was, for 26 MB in one epoch, and it could be read 13 s after the change. Release 0.4.0, slowed in the same way but on busier CPUs, took 134 s.

**Left.** Such a backfill can still cost one rollback. Nothing bounds a load by what one shard receives.
