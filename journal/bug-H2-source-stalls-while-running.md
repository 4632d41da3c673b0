# H2: sources stalled while they showed `running`

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** Under a consumer quota a compacted topic was never read. With 48 sources in a backlog, none moved.

**Cause.** A fetch with a gap was dropped until the topic's setting was known, and the throttled connection was never free to ask for it.
Readers that waited for the horizon kept the memory that the earliest one needed.

**Fix.** The setting is asked for in place of the next fetch, and stays usable while it is refreshed. A reader that finds no room makes all
others give up what they hold back.

**Test.** `FetchingTest.aReaderThatIsHeldBackGivesItsMemoryToOneThatFindsNone`. The quota was checked with its reproduction only.
 The large Avro record of this row has its own page.

**What is left.** The reproduction's 2.5 MB at 100 kB/s once took 58 s. With the later fixes to first reads, which fetch a partition with gaps twice, they took 93 and 96 s,
and missed the script's 100 s in two other runs. That this is the cause was not proven. It is a known issue.

**Tried in vain, later.** A first read of 2.5 MB under a quota of 100 kB/s took 94 s. Falling back to 64 kB after each throttled fetch, and letting the survey
begin with the fetch that met the gap, together gave 83 s (one run each, on a busy machine). Neither was kept. The survey fetches the partition twice, so 50 s is
the least, and nothing is delivered while it runs.
