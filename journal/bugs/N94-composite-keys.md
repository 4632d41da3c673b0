# N94: look-ups of composite keys killed nodes

**Found by** a tester of release 0.6.0's SQL.

**How it showed.** 24 clients that sent `WHERE (a, b) IN (…)` with 800 keys killed all nodes. One `DELETE` of 25,000 keys killed one.

**Cause.** Each key became seven steps, five with a vector for the whole batch. The steps themselves were charged to nobody.

**Fix.** The compiler makes one step of 32 or more alternatives that compare the same fields with constants, whether they were written with `IN` or with `OR`. It sorts the keys and searches them, with the same NULLs and failures as before, so stored views need no change. All other steps are counted as they are compiled, refused beyond one query's memory, and charged to their run.

**Test.** `KeyListsTest` compares it with the alternatives one by one, and checks both charges.

**What is left.** Such a list filters a scan, and drives no look-up by key.
