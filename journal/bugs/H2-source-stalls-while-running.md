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
and missed the script's 100 s in two other runs. That this is the cause was not proven.

**Tried in vain, later.** A first read of 2.5 MB under a quota of 100 kB/s took 94 s. Falling back to 64 kB after each throttled fetch, and letting the survey
begin with the fetch that met the gap, together gave 83 s (one run each, on a busy machine). Neither was kept. The survey fetches the partition twice, so 50 s is
the least, and nothing is delivered while it runs.

**Second fix.** A broker sends nothing for a fetch that would pass the quota, but has the reader wait as if it had. Answers came at once, so fetches grew to
the broker's whole window, and the earlier try had let them grow again after each wait. `FetchSize` now keeps them at about 2 s of the quota, until none
has been throttled for 30 s. On a busy machine the reproduction took 75 s, where it had missed its 100 s. With a quarter of a second it took 73 s, and 96 s
on starved CPUs (one run each).

A trace of the run of 73 s shows 92 kB/s, which is all that the broker gives. The rest is the survey's second pass, and the cut batch at the end of each fetch.
Reading beside the survey would serve rows before their gaps are judged, so it stays a known issue: a later run on a busy machine took 82 s,
and delivered nothing in its first 54. The tests are `FetchSizeTest` and
`UnusualBrokersTest.fetchesShrinkUnderAQuota`.

**Where the time goes.** A proxy logged each fetch of one more run, which took 73 s. The topic needs 25 s at its quota.

| Seconds | Fetches | Received | Refused by the quota |
| --- | --- | --- | --- |
| 0 to 5 | The first, which meets a gap and is dropped. The survey's first is twice as large, and is refused. | 512 KiB | 1 |
| 5 to 36 | The survey, which delivers nothing | 2,541 KiB | 22 |
| 36 to 70 | The read | 2,732 KiB | 24 |

That is 84 kB/s, and the reader waited for nothing but the broker's throttle. So better fetches could gain a third at most, and the two passes would still take 50 s.
One pass would have to keep the surveyed batches, which only a partition that fits the reader's 32 MiB allows, or serve rows before their gaps are judged. Neither was built.
