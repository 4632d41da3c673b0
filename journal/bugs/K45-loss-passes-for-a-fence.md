# K45: an event that Kafka had lost passed for one of Redpanda's fences

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** A broker's file lost an unread event just before a transaction. The view went on without it.

**Cause.** A proxy may replace Redpanda's cluster id, so any broker was allowed one missing offset for each transaction, while the topic's settings were watched.

**Fix.** Only Redpanda is allowed that. Behind a proxy it is known by the topic's setting `redpanda.remote.write`, which its source code reports for every topic.
That was read, and not run. The watch of uncompacted offsets is gone.

**Test.** `KafkaLogTest.anEventThatKafkaHasLostBeforeATransactionStopsTheSource` and `UnusualBrokersTest.onlyRedpandaHasFences`.

**Cost.** A source stops on a broker that hides offsets and gives neither sign.

**Second fix.** On Redpanda, each pause or restart began the count of fences anew, so a transaction that was open there could stand for a lost record. The mark of each offset now carries
how many fences before it await their markers, and the next reader goes on from that. Searching the log backwards was not chosen, since it costs a transaction's length at every restart.
The number is never too high unless a record was lost: a marker of a transaction whose fence was not seen only lowers it.

`FenceSearchTest.aTransactionThatBeganBeforeTheReaderStandsForNoLoss` and `aLossThatAnOpenTransactionHidesIsFoundOnceThatHasEnded` were seen to fail first. Redpanda is still only imitated.
A mark now has 24 bits for the leader epoch.

**What is left.** There is no such number at a source's first offset, after a waived gap, or in the marks of 0.4.0. A source that begins where retention has cut the log is served
`gap, b, gap, commit of b, commit of a`. Either the second gap is the fence of a transaction of `a` that wrote nothing here, or `a` began earlier and the gap is a lost event.
Where the log before the offset is still there, as with `start_at`, a search backwards could tell in some logs, as the last section says.
`testing/known-bugs/sources/lost-event-passes-for-a-fence.py` shows it.

[A transaction that ends behind an open one](../gaps.md#counting-fences-across-fetches) gives the same bytes as a loss until the open one ends. The source now stops after that, but has served rows without the record.

**Tried in vain.** A marker without records was allowed to stand only for an inherited fence, which rules out the first reading above. That also stopped harmless logs
in `FenceSearchTest.fencesPassWhereverTheirTransactionsFollow`, where a transaction begins in a partition and writes nothing there. Nor could it help once `a` writes again.

## Why there is no search backwards

This was worked out by reading, and nothing was built. The search would have to tell whether `a` had a transaction open at the first offset.

- If `a` wrote a record before that offset, its last batch there tells. That is the script's case, and a search would mend it.
- If it wrote only its fence, the log has just a gap, which names no producer. Only a count from an offset at which nothing was open could tell, and no such offset is known.
- Most producers have nothing open, and a new one has no earlier batch at all. The search for it ends only at the log's start. Kafka fetches only forwards, so a source
  with `start_at = 'latest'` would read the whole topic before its first event. Record times cannot bound that, since producers set them.
- After retention or a waived gap, the log before the offset is gone or has holes.

A search with a fixed limit would mend the script and leave the bug. It would also add a way to stop a healthy source, and could be tested only against our imitation of Redpanda.
