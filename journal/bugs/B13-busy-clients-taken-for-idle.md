# B13: clients that were fetching rows were ended as idle or stalled

**Found by** a tester of clients.

**How it showed.** A transaction that fetched from a cursor got `25P03`. A slow subscriber was told that it had read nothing for
30 s.

**Cause.** A fetch from an open portal did not mark the session active. A subscriber counted as active only when it finished a
chunk, which can be a whole page of a scan. And the socket's buffer grew to megabytes, so it took no more for a minute.

**Fix.** Each fetch marks the session, and each row that is sent marks the subscriber. A stream's socket buffer is set to 128 KiB.

**Test.** `FetchingTest` for the cursor. The subscriber's two cases take 30 s of real time, and were checked only on real
processes.

**Cost.** A stream sends at most about 256 KiB in each round trip.
