# K45: an event that Kafka had lost passed for one of Redpanda's fences

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** A broker's file lost an unread event just before a transaction. The view went on without it.

**Cause.** A proxy may replace Redpanda's cluster id, so any broker was allowed one missing offset for each transaction, while the topic's settings were watched.

**Fix.** Only Redpanda is allowed that. Behind a proxy it is known by the topic's setting `redpanda.remote.write`, which its source code reports for every topic.
That was read, and not run. The watch of uncompacted offsets is gone.

**Test.** `KafkaLogTest.anEventThatKafkaHasLostBeforeATransactionStopsTheSource` and `UnusualBrokersTest.onlyRedpandaHasFences`.

**Cost.** A source stops on a broker that hides offsets and gives neither sign.

**What is left.** On Redpanda, a reader that begins within a transaction cannot know whether it has passed that transaction's fence. It is served
`gap, b, gap, commit of a`. Either the second gap is the fence of a transaction of `a` that wrote nothing here, or `a` began before the reader did and the gap is a lost event.
The log before the reader could tell, until retention removes it. That search was not built. [The other case](gaps.md#counting-fences-across-fetches) has the same bytes in the whole log.
A stop would hit every restart on a busy topic. `testing/known-bugs/sources/lost-event-passes-for-a-fence.py` shows it.
