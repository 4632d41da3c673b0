# M11: a transaction of upserts with literals in SET killed its gateway

**Found by.** A tester of writes.

**How it showed.** 50,000 statements as psycopg2 sends them filled the heap.

**Cause.** Each differing clause was kept, and only rows were counted.

**Fix.** A clause counts towards the transaction's budget, so that such a series is sent ahead like any other.

**Test.** `WritesTest.theClausesOfUpsertsCountAsTheTransactionsMemory`.
