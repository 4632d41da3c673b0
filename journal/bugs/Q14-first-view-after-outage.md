# Q14: a first view was published incomplete after 15 s of outage

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** `CREATE MATERIALIZED VIEW` returned with what had been read so far, as the manual said, against its own
guarantee. So did a replacement whose new source failed in mid-backfill.

**Cause.** `Backfills` gave up on a source that stayed unreachable, and took it for drained.

**Fix.** A view that has begun to read waits for the source. If the source has never given an event, the statement fails with
`55000` and the reason after 15 s. A paused source, or a topic that the brokers say does not exist, still gives a view at once or
after that wait: it lacks nothing that it should have.

**Test.** `FirstViewTest.itFailsIfTheSourceHasNeverGivenAnEvent`, which replaces a test of the old behaviour, and
`WholeVersionsTest.aFirstViewThatHasBegunToReadWaitsOutAnOutage`.

**Cost.** A pipeline can no longer be defined while Kafka is down, unless its sources are paused first.
