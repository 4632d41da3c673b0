# R94: stray times and light partitions still ran ahead in a backlog

Both need a quiet stretch before a busy one, over which the cut's window grows. [The first fix](bug-R94-light-source-runs-ahead.md) left them.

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

## What is left

A batch's header has only its first and its greatest time. If most batches begin with a record that is an hour ahead, their headers are those of a log that is quiet for an hour.
Believing them lets the light source run ahead, and doubting them makes every sparse history crawl. Only unpacking tells the two apart. That was not built:
the header of a batch that filled within a millisecond looks the same, so many ordinary batches would be unpacked twice, under the lock that all lanes share.
[stray-times-let-a-light-source-run-ahead.py](../testing/known-bugs/sources/stray-times-let-a-light-source-run-ahead.py) now shows this form, in 12 of 29 epochs.

A window is narrowed only by what has been fetched. If a worker's buffers hold fewer events than that takes, as with large ones, a light partition can still run ahead. This was read, not run.
