# Opening hundreds of sources at once

**Problem.** One transaction that creates 450 empty Kafka sources, with a view each, stopped commits for 48 s and caused 8 elections.
Thread samples showed the leader making each monitor's Kafka client on the thread that runs Raft, and each new leader doing so again.

**Change.** `Brokers` makes its selector, login and client in its first poll, on the monitor's or the reader's own thread. Closing already ran there.
Opening and closing one allocated 77 to 80 kB on the caller's thread, and `OpeningTest` now holds that under 16 KiB.
If the client cannot be made, the brokers count as unreachable, and it is tried again each second. The caller still checks the options, which includes parsing TLS keys.

**It did not end the stall.** In one run after the change, the transaction was cancelled by its timeout of 60 s, after 7 elections.
Another source's view got 64 s stale, and was fresh 7 s after the cancel. No query failed and no node died.
Three nodes and the broker shared four CPUs of a machine with a load of 50 to 105, without the warm-up and with a flight recording. So the two runs do not compare.

| Samples of the three coordinators' threads in 40 s | 816 |
| --- | --- |
| Opening and closing monitors | 25 |
| Encoding messages | 210 |
| Decoding messages | 156 |
| `EpochDriver.resendBarriers`, including its encoding | 172 |

The monitors' own threads had 1,649 samples, twice as many as the coordinators.

## Sharing threads and requests

Topics on the same brokers now have one monitor thread, and at most one fetch thread for each core. Monitors begin their rounds together, and `SharedQuestions` puts all questions of a kind into one request.

Each reader keeps its own connection for fetches. One fetch for all quiet topics would have to be sent again whenever any of them got a record, and one slow topic would delay the rest. That was not built.

These are single runs of the same transaction, on four CPUs that the broker shares. The machine's load was 60 to 110.

| With | Done after | Elections | The other view's worst age |
| --- | --- | --- | --- |
| Shared threads, and polls only of sources that have news | 21 s | 1 | 15 s |
| Results and repeated commands that are decoded once, and no election while a voter is busy | 15 s | 0 | 4.5 s |
| Graphs that are loaded once | 15 s | 0 | 5.2 s |

**The goal of 2 s is missed.** No step stands out any more. The compilers and the broker take about half of the CPUs, and commits stop for 3 to 4 s while the whole catalog is worked out again, logged, sent and decoded.

Planning still shares Raft's thread. Raft's clock instead stands still while the voter that it waits for says from another thread that it is computing, for 10 s at most.
The price is that a leader which dies just after such a spell is replaced up to a second later.

## Opening readers over several epochs

A trace of each epoch showed that one took 4.7 s to seal: that in which the lanes opened all 450 readers. They needed only half a second of CPU on each node, but waited ten times as long for it,
behind the fetch threads and the broker that they had just set to work, and the compilers. An epoch now opens new sources' readers for one slice of time (`OpeningTime`), and so opens fewer when CPUs are short.
Sources that published views already read are opened at once, so recovery is unchanged.

On four CPUs and without the warm-up, the other view's worst age fell from 6.4 and 7.0 s to 3.2 and 3.0 s, and the transaction from 17 and 15 s to 11 s. The price is that the last new views get their first events some epochs later.
**The goal is still missed.** Workers take 1.1 s to load the graphs, and commits stop for 2.6 s while the first readers start.

## Idle topics

With 500 topics a node has 53 threads, as with five, where release 0.3.0 had 555. But a busy source beside them reads 5.1 million events a second, against 12.4 million beside five. That is 41%, where the release
kept 28% on six CPUs and **the goal is 90%**. An earlier run gave 3.6 million, and one with 450 topics and a longer warm-up 8.1 million.

Every epoch still plans, opens, reports and commits every source, which takes about half a core. The broker takes as much again to answer the monitors.
The next step is to leave a source out of plans and commits while nothing about it changes.
