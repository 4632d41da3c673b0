# N41: a fetched large value was wrong

**Found by** a tester of release 0.6.0's PostgreSQL source, and one of its SQL.

**How it showed.** The value of a row whose key had changed came from a commit that PostgreSQL then lost in a crash. Under `array_nulls = off`, a key with a NULL element found no row, and the value became NULL.

**Cause.** A query sees commits that are not on disk, which the stream never takes back. The key's text was read by the login's settings.

**Fix.** A chunk is handed on only once the server's log is on disk up to its fetches. The session sets `array_nulls`.

**Test.** `PostgresFaultsTest.aFetchedValueThatTheServerLosesIsNotKept`, and `PostgresServersTest.aMovedRowKeepsItsLargeValueWhateverItsKeysType`.

**Cost.** After a fetch of a row that has changed again, the tables wait for the server's next flush. They were hidden until then anyway.
