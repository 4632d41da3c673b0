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

**Not tried.** A barrier is encoded anew each time that it is sent again, and could be encoded once.
Sources on the same brokers could share one monitor thread and its requests, in place of 450 threads that each ask five times a second.
