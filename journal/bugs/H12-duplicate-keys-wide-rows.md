# H12: a small INSERT of taken keys over long rows rolled back epoch after epoch

**Found by.** A tester of writes.

**How it showed.** Commits stopped for 20 s, and the INSERT got `40003` for `23505`.

**Cause.** The check of keys fetched the values of a whole batch, and lay outside the handler for a full heap.

**Fix.** It fetches 32 rows at a time, stops at the first duplicate, and runs inside that handler. Upserts and long statements
fetch their rows in the same steps.

**Test.** `WritesTest.takenKeysAreFoundWithoutFetchingAllTheirLongRows`.
