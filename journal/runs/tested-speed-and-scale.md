# Testing the changes for speed and scale

A short look, at 649ad3a0c, by a model that wrote none of them. It found no wrong answer and no lost
write, and changed no code. No run of the fault checker was clean: each missed time limits.

## Read for counter-examples

`RecordCode`, the threshold for blocks, `LogAllowance` and the compactor, the pace of fetches and the
pause to gather, messages that are encoded once, `StarvedMachines`, `CutSurvey`, the saved-up moves
of partitions, and the end of the pacing by cuts. None turned up.

## The codec

Code was generated for all 346 records that messages can reach. 62,904 random values with nulls,
extreme numbers, NaN and attachments came back equal; sets were compared only by size. Thirteen more
threw on a null string in a comparison, which the generator had put there. Of 251,616 messages that
were cut short or had a byte changed, each was decoded or refused with `IllegalArgumentException`,
and none that was cut short was accepted.

## The simulation

These cases passed, with one seed, and were not kept as tests.

- `ZoneCutTest` has 12 workers, and so never takes the two steps of a survey among more than 16.
  Seven of its cases were run with 24 workers: one way and both, with and without groups, and with a
  worker that dies during the cut.
- Among 17 machines one was relieved. Then another machine, the relieved one, the leader or all
  nodes were killed, or a worker was drained, relieved or not. Writes went on, and views were exact.

## The fault checker

Three nodes of 1 GiB with 256 shards, the broker and the checker shared four CPUs of a busy machine.
Each run had three faults.

| Build | Load | Faults | Broken |
| --- | --- | --- | --- |
| new | 20,000 a second, `--changes --restore`, beside a compiler | cut link, paused leader, wiped disk | Freshness, allowed errors, subscriptions (silence), recovery. It ended early, not fresh 60 s after the wipe. |
| new | 20,000, `--changes` | wiped disk, all killed, broker | Freshness 211 times, allowed errors 18, recovery 3 |
| 0.5.0 | the same | the same | Freshness 230 times, allowed errors 20, recovery 3 |
| new | 8,000, `--windows` | leader killed, old disk, kill | Freshness 196 times, allowed errors 13 |

All checks of answers, durability and the restored copy held. The errors that were looked at were
`57P03` for `max_staleness`. The CPUs had no idle time in the second run, and 0.5.0 misses the same
limits, so overload is the likely cause. That is not proved, and the last run has no such control.
In the one pair, the new build was healthy after 30, 41 and 12 s, and 0.5.0 after 36, 53 and 22 s.
After all were killed, both took 23 to 24 s to commit again. The new build's longest waits were
worse: 2.24 s against 0.26 s for the wipe, where its victim led and the old one's did not, and 0.86 s
against 0.12 s for the broker.

## Not tried

- A log of 60 s or 4 GiB, and the longer log on a small or full disk.
- Deeply nested messages, and a record's first use on a nearly full stack.
- A slow link to Kafka, or one with TLS.
- Relief and surveys among real processes.
- The checker on enough CPUs, or with `--sinks`, `--ordered`, `--behind` or clock faults.
