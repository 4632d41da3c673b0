# Reading Kafka

**Problem.** A reader must never skip or repeat an event, never block its thread, and cost little. `KafkaConsumer` fits badly. Its API names
a topic only by name, so nothing ties a record to the log that our offset belongs to. A monitor can notice a recreated topic, but only after
events of the new one may have been committed. It also makes several objects for each record.

**Today.** Tidemark sends its own fetch requests through the network layer of kafka-clients, and walks the records in place. Each fetch
names the topic's id and the last leader epoch, so a recreated or truncated log is caught. The figures here are from when each lane had its
own reader; now [a worker's lanes share one](sharing-readers.md).

## Options

`bin/tidemark bench sources` reads 8 of 64 partitions of the three topics on one thread and decodes
them with the same decoder, which takes about 130 ns of each figure. These are the thread's CPU
nanoseconds per event, as the range of the three rounds after the first. The machine (AMD EPYC, 32
cores) was shared with other work, with a load average of about 8.

| reader, at 6e9329d, on a backlog | ns |
| --- | --- |
| `KafkaConsumer` with `ByteBuffer` values, 4,000 records a poll, 8 MiB fetches | 289 to 302 |
| our own fetches through kafka-clients' `NetworkClient`, walking records in place | 206 to 224 |

The first is `ConsumerCost` in that commit. Its rounds, of a few million events, include opening a
consumer for each topic.

## Choice

We chose our own fetches, first for correctness and second because they halve the cost of fetching.

- A fetch names the topic by id, so a broker cannot answer from a recreated topic.
- It names the last leader epoch seen, so a log that was truncated and has grown again is caught.
- Batches wait compressed, and are decompressed piece by piece into an array that is used again.
- Sockets were at first polled by the thread that decodes, which the figures on this page are from. Now [a worker's lanes share one reader](sharing-readers.md).
- Host names are looked up on another thread.

The library still does the protocol, version negotiation, reconnection, checksums and codecs. The
price is that those classes are not its public API, so an upgrade may need changes here, and that we
filter aborted transactions ourselves. `KafkaRulesTest` holds each rule against a real broker.

## Live reading costs twice as much

At 2.5 million events a second the same thread, sleeping 2 ms when idle, took 416 to 432 ns an event.
A profile put 30% of that in the network layer, against 9% on a backlog, and decoding was slower too.

I guessed that fewer fetches would close the gap. So a caught-up fetch waited 40 ms and not 20, and the sockets were looked at every 5 ms
and not on every poll. Side by side, at a load average of 33, that gave 486 to 541 ns against 509 to 561: at most a few percent, and within
the noise. It stayed, until [the shared reader](sharing-readers.md#waiting) replaced polling, because it bounded the system calls of a
thread that polled far more often than this benchmark does. Cold caches after each sleep are the next suspect, which I have not tested.

A fetch never waits while one of its partitions is behind or was just sought. Otherwise a hot
partition whose share is below the fetch's minimum size would get one share every 40 ms.

## What failed

The benchmark's producer put events at the wrong offsets on its first run, although it is
idempotent. Partitions that had just been created were still refusing requests, and it seems that one
refused a first batch and took the second. The producer now waits for every partition, keeps one
request in flight, and still checks the offsets that it is given.

Changes of leader came later: see [the reading against Kafka's source](reading-the-specifications.md#kafka).

## Deletes that compaction has removed

A compacted log does not say what a gap held. But a tombstone stays for `delete.retention.ms` after it is written, and one matters only if an
earlier value of its key was read. So a gap is dangerous only if both the last moment at which the tables were complete, and the start of
the first read, lie further back than that. The source then stops.

The better answer would heal the table: read the log again and delete the keys that it no longer has. That needs a mark on each stored row
and a sweep in the dataflow, and is not built. The rule above can stop a source that has missed nothing.

It first had two allowances for very short retentions: a reader that was at the log's end within 2 s, and a first read's first minute. Both could
lose a delete in silence, and are gone. What made them seem needed was the first fetch of a partition, which is always safe: a delete that is gone by
then has taken its key's values with it. The clock of a first read starts with that fetch. Two related faults turned up on the way. Raising the setting
after a stop let a plain `RESUME` pass, and a partition that gave up its fetched batches still counted as having seen their deletes.

## Whose end offsets count

A leader that is cut off from the controller goes on answering with its old offsets. Any successor is one of the partition's replicas, so each
round now asks all live replicas who leads, and counts only if none names a later leader. The price is that a dead follower makes the source
`unreachable` until Kafka has fenced it, some 9 s by default. A majority of replicas would not do: it may be cut off together.

My first test of this passed on the old code. The second broker found the controller's real address in its first answer and went round the
link that the test cut. The controller now advertises the link itself.

## Stray record times

The obvious fix, to date a record by the least time that follows it, lets one late record pull everything before it through the horizon. A record
that is not due is therefore dated by the median of the next 15 records, or of the next 15 batches, if either is earlier than its own time.

## A new replica of a compacted log

A broker answers "diverging" if it has no record of the leader epoch that a fetch names. A replica that was copied after compaction removed all of
that epoch's records has none. It is truncation only if the end that the broker names lies before our offset, as in Kafka's own consumer. Otherwise
the next fetch names no epoch, and its first batch must not be of an earlier one.
