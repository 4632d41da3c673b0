# Q15: a prepared statement gave one column's values under another's name

**Found by** a tester of clients.

**How it showed.** After a replacement had reordered two integer columns, drivers read a sold-out item as `available = 12`.

**Cause.** `Prepared` compared only the types of the promised and the present result.

**Fix.** It compares names too, and gives `0A000` as PostgreSQL does. The short path and portals share that check.

**Test.** `EpochTest.aPreparedStatementIsRefusedOnceItsColumnsHaveOtherNames`.
