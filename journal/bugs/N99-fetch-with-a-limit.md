# N99: `FETCH` with a row limit closed its cursor

**Found by** a tester of release 0.6.0's SQL.

**How it showed.** asyncpg's `fetchval("FETCH NEXT …")` gave `55000` at the second row.

**Cause.** A `FETCH` that is cut short closes its cursor, so that no row is passed over in silence. One that had stopped at the client's own limit counted as such.

**Fix.** If the client gives up a suspended `FETCH`, the cursor goes on behind all of that one's rows, as in PostgreSQL.

**Test.** `FetchingTest.aFetchThatTheClientGivesUpLeavesItsCursorBehindItsRows`, in the gateway.
