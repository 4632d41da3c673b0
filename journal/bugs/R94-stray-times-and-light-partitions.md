# R94: stray times and light partitions still ran ahead in a backlog

Both need a quiet stretch before a busy one, over which the cut's window grows. [The first fix](R94-light-source-runs-ahead.md) left them.

## Stray times

**Found by** a tester of that fix. With one record an hour ahead in each busy batch, sales ran 30 s ahead of stock, in 13 to 16 of some 30 epochs.

**Causes.** A partition's reach was a batch's greatest time, and its place was its last record's. One false value of either, in one report, let the light source through the whole window.

**Fix.** `TimeVotes` wants witnesses for both. A batch ends at the median of the first times of the 5 to 15 batches after it, if that is earlier.
A place that leaps by over a second needs the record before it and another batch. A batch that leaps is not believed until the next is fetched. The script then had no wrong epoch in 27.

A bound that comes too early would make two sparse sources crawl. So the first batch always reaches to the next one that is not late, and a lone batch goes by its pace so far.

**Two more, by reading.** If most batches began with a late record, they outvoted all records before them, and their partition ran ahead. Such a batch now votes with its greatest time.
And the last record before a gap waited for votes that could not be fetched until it was delivered, which could hold its source until the wait for the gap was given up.

**Test.** `TimeVotesTest`. Seven of its cases fail without the fix. Those against crawling pass either way.

**Wrong at first.** The witness put a partition's place one record back, so a lone late record passed for the next in order. `KafkaRulesTest` noticed.

## Light partitions

**Found** as a tester's lead: partitions of one critical source were 12 s apart after restarts. Under even load, two restarts left them at most 1.4 s apart.
With 20 quiet seconds before the load, a light partition ran 14.6 s ahead of six heavy ones, for 17 epochs.

**Cause.** A permit goes only by the other sources. Nothing but the window held a light partition of the heavy one, so it could also run ahead of a light source that was held.

**Fix.** A reader tells by which time it has fetched four epochs' input, or 8,192 events if that is more. A cut ends there, and takes its next window from the pace there. The same trial then gave 1.6 s.

**Not chosen.** A permit by the source's own reach. A partition that has given up its buffer has no reach, so a long history of many partitions would gain a second in each epoch.

**Test.** `AlignmentTest.norMayALightPartitionOfTheWiresRunAheadOfTheCheques`, and `TimeVotesTest.fetchedEventsAreCountedWhereTheyLie`.

**Cost.** These are single runs of 3 million events in six partitions. Three nodes and a broker shared three CPUs.

| History | Before | Counting late batches too | Today |
| --- | --- | --- | --- |
| Even, over 83 hours | 7.3 s | 8.1 s | 7.9 s |
| 20 bursts, an hour apart | 5.5 s | 5.3 s | 5.7 s |
| One hot partition | 8.0 s | 7.5 s | 7.2 s |
| Its second third repeats the times of its first | 6.3 s | 12.0 s | 9.6 s |
| A seventh of the batches is a day ahead, and a seventh a day late | 6.5 s | 10.2 s | 6.9 s |

## Batches that begin in the future

A batch's header has only its first and its greatest time. If most batches begin with a record that is an hour ahead, their headers are those of a log that is quiet for an hour.
Believing them let the light source run ahead, in 12 of 29 epochs. Doubting them makes every sparse history crawl. Only unpacking tells the two apart.

**Fix.** `FirstTimes` unpacks the first 32 kB of a batch that begins over a second after either of the two before it. If the median time there is over a second earlier, it stands for the first.
That happens on the fetcher's thread, outside the lock that the lanes share. The script then had no wrong epoch in 21, and none in 23.

**Test.** `KafkaRulesTest.aBatchIsNotDatedByAFirstRecordThatIsFarAhead`, and two tests of `TimeVotesTest` that used to leave this case out. All failed without the unpacking.

A tester of the fix found that each look took new buffers, which are 4 MB for some producers of LZ4, so a sparse backlog took 22 s instead of 0.5 s. A fetch's looks now share them (`FirstTimesTest`).

**Cost.** The heads of a sparse log's batches are unpacked twice. So are those of a busy one whose producers' clocks differ by over a second, which was not measured.

## A span that grew over a quiet stretch

**Found by** a tester of [R110's fix](R110-sources-that-meet-crawl.md). Late records made `Reach` widen its span over two quiet hours. The busy stretch behind them had large records,
so the fetches held too few to show its pace, and the light source ran through it.

**Tried and undone.** The span ended at the greatest time that a partition has fetched, among those that have more. It did not grow while that bound. The script went from 8 wrong epochs of 39 to none of 27, and none of 37.

**Not chosen.** Going by the partition that is least far would bring the crawl back, since one is often short of a buffer. Extending the pace of the last batches would miss a busy stretch that is not fetched yet.

**Why it went.** A tester of that fix had two plain backlogs of 1 kB events take 23 to 28 s, against 7 s before it and 5 s under 0.4.0. Each source waited for the other's buffer, which is R110's crawl in ordinary use.
Our own runs had shown only up to twice the time. These are R110's backlogs, with three nodes and a broker on three CPUs of a busy machine. Each figure is one run.

| Backlog | Before | With the bound | With the unpacking too |
| --- | --- | --- | --- |
| 80,000 events, where one source's batches begin late | 4.7 s | 3.6 s | 3.5 s |
| 80,000 in 24 partitions, with 30% of the records late | 3.4 s | 2.8 s | 5.9 s |
| 80,000, with 30% of the batches late | 5.6 s | 5.3 s | 6.0 s |
| 480,000 large ones in 48 partitions | 7.6 s | 10.5 and 15.8 s | 12.0 s |
| The same, dealt to the partitions in turn | 5.7 s | 11.3 s | |
| 2 million small ones with true times | 2.3 s | 2.4 s | 2.0 s |

## What is left

A head with fewer than three whole records has no vote, and one in which most are ahead votes wrongly.
`stray-times-let-a-light-source-run-ahead.py` now gives each stray record 40 kB, and shows that in 15 of 21 epochs.

`late-batches-let-a-light-source-run-ahead.py` shows the span that grew. One fetched record from the future had also lifted its bound.

A window is narrowed only by what has been fetched. If a worker's buffers hold fewer events than that takes, as with large ones, a light partition can still run ahead. This was read, not run.
