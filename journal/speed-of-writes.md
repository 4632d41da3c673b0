# The speed of writes

**Problem.** The goals were 10 ms for one client's `INSERT`, a `COPY` as quick as PostgreSQL's, and an index in twice its time.

**Today.** The first is met only on a quick disk, and **the other two are missed**.

All figures are from three nodes without the warm-up, which shared four CPUs and one disk of a busy machine with their clients. An fsync took from 0.1 to 1.6 ms there, by the minute.

## One INSERT

It took 16 ms whatever else changed, because an epoch had to be 15 ms old before a write could end it. A write already ends an epoch only when none is waiting for its commit, which batches writes under load. So that floor is gone.

| Clients | fsync | With the floor, ms | Without, ms |
| --- | --- | --- | --- |
| 1, median of one run each | 0.12 ms | 15.9 | 8.2 |
| 1, means of three alternating runs | about 1 ms | 16.9, 16.8, 16.7 | 13.8, 13.0, 13.9 |
| 8 | about 1 ms | 17.3, 16.6, 16.8 | 20.9, 18.8, 16.7 |
| 64 | about 1 ms | 29.4, 29.1, 27.1 | 26.2, 23.4, 24.7 |

The last three rows also have other changes of the store. A few clients can be worse off, probably since the first to come back ends the epoch for the rest. Runs on a slower disk gave up to 22 ms for one client.
The bound is the syncs that follow each other: of the replicas' log, the Raft log and the workers' note of the commit. The nodes also spend about 19 ms of CPU on each such epoch, with a flat profile.

## COPY

5 million rows of four columns, beside a view that takes 10,000 events a second. PostgreSQL 15 took 12.4 s for its one copy, without that load.

| | s | Lanes' CPU, s | Longest read of the table, s | The view's worst age, s |
| --- | --- | --- | --- | --- |
| Before | 29.4, 28.2 | 25.7, 25.3 | 16.2, 14.2 | 1.0, 0.9 |
| After, and with [the table readable](bugs/B34-large-change-cannot-be-read.md) | 24.9, 27.5 | 21.0, 22.4 | 0.4, 0.7 | 1.1, 1.1 |

On nodes of 1 GiB it took 41 s, and the view's worst age was 2.5 s.

| Change | By itself, from profiles |
| --- | --- |
| Rows that are only added are not netted against each other | 8% of the lanes' time |
| A piece is decoded once for its checks, and not three times | 4% of the lanes' time |
| The reader copies plain stretches of a line at once | Finding lines fell from 30% of its time to 11% |
| 16 requests on their way instead of 6 | 24.8 and 26.3 s, which is within the noise. Not kept. |

The nodes take about 60 s of CPU in all, a third of it in the compilers, so four CPUs need 15 s. With more CPUs, one thread still parses for 4 s, and then one lane applies for 8 s.

## CREATE INDEX

This is unchanged: 13 to 16 s for those rows, against 2.5 s. The lanes take 18 s of CPU, of which 71% puts rows one by one into the ordered tables of three replicas, and 8% scans.
So four CPUs need 4.5 s even if nothing waits. One worker also led all 16 shards of the index, and an epoch loads at most 2 MB.
Meeting the goal needs a build that sorts once and ships whole segments. That changes the store's protocol, and was not begun.
