# N145: a `FETCH` took rows of a suspended one

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** Beside a suspended `FETCH 10000`, the next ones gave 1025, 1026 and 10003.

**Cause.** [N99](N99-fetch-with-a-limit.md) skipped the rest of its rows only when its portal closed.

**Fix.** A `FETCH` is allotted its range of positions when it starts, and the cursor skips to the position that is asked for. One whose rows have been passed gives `55000`.

**Test.** `FetchingTest.aFetchBesideASuspendedOneStartsBehindItsRows`, in the gateway.

**Not chosen.** PostgreSQL stores all rows of each `FETCH`, so both go on. Here that would take memory without a bound.
