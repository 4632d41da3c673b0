# Sinks

## The problem

An alert that cannot leave the engine blocks no card. A relay on `SUBSCRIBE` lost all 50 alerts that came and went while it was down,
because a subscription is the difference between two epochs. No log of committed changes existed.

## Exactly once

| Option | Verdict |
| --- | --- |
| Kafka joins the commit, in two phases | Kafka 4.4 has no prepare, a transaction that times out loses data, and every commit would wait for the brokers. |
| Pin epochs, and send their differences | An outage pins every epoch, and with them all tables' old rows. |
| An outbox that commits with the epoch, and a position in the same Kafka transaction as the records | Chosen. The sender trusts only the position that it reads after fencing, so an unknown outcome needs no special case. |

The position could be a consumer group's offset, which is found in one request and needs no topic. But offsets expire after a week, which
would end a sink that was paused for that long. So it lies in a compacted topic, which is searched backwards in growing windows.

A slice must be readable on one worker, so it is one shard. With 256 shards that would be 256 producers, so a sink hashes its keys into only
`parallelism` shards.

## Half-finished epochs

Only the commit shows whether a relation can be read at an epoch, and by then up to four more have run. So an outbox first stores each epoch's
changes as chunks, at one write for each 32 KB.

The first design had the sender merge the sorted chunks of unreadable epochs. A view that fails for an hour leaves 45,000 such runs, which need
either a buffer each or many passes. Instead the commit record names the span, and the outbox turns its chunks into one sum for each row a few
epochs later. The backlog of a long span is then bounded by the relation's size, and a position is always just a key of the store.

## Snapshots and replacements

A sink is a view, so the backfill that loads an index loads it too. While it is being built it adds its rows up in a table of its own.
A new version also reads the old version's input, with the weights negated, so the same table ends up as the difference. The other way was a
full copy of the relation in every sink, at twice the storage and a look-up for each change.

That table is merged with the span in which the version is published. It has to be: a failing view is usually mended by replacing it, and
the topic then stands at the last readable state, not at the old version's last one.

A sink keeps its columns for good. Letting them change needs two formats in one outbox, and a `before` in another schema than its `after`.

## Figures

`bin/tidemark bench sinks --nodes 1 --memory 4g --warmup 25 --seconds 15 --rate RATE`, one run each. The node, the broker and the consumer shared 4
processors of a busy machine. The node's time includes the generator. The delay runs from the last query that read an earlier epoch to the consumer.

| Envelope | Offered | Changes a second | Node's cores | Per CPU second | p99 delay |
| --- | --- | --- | --- | --- | --- |
| `append` | 500,000 | 501,000 | 1.74 | 288,000 | 177 ms |
| `append` | 1,000,000 | 736,000 | 2.56 | 288,000 | 15 s and growing, with all 4 processors in use |
| `upsert`, with its view | 500,000 | 455,000 | 2.49 | 183,000 | 393 ms |

So a million a second should take 3.5 cores for `append`, and 5.5 with the view. That has not been run on 8 cores, nor beside Flink. In a profile at
711,000 a second, the threads that encode and call the producer took 1.2 µs for each change, the producers' own 0.3 µs, and the lanes 0.7 µs. Nothing has been tuned yet.

## What failed

Debezium's envelope in JSON did not read back: a source took `"\x00ff"` for base64 and rejected it. Writing base64 would not have helped, since
some of it also looks hexadecimal, and is rejected as ambiguous. New sources now take PostgreSQL's form there, which is never base64.

## A commit without its position

In a run of the fault checker, two sinks stopped after their slices had moved, because the brokers lacked the last position. We first suspected the outbox.
The broker's log files showed otherwise: both transactions had committed their changes, and had no record in the progress topic. The position was the only record
that had not been flushed, and `commitTransaction` had succeeded without it. Had the worker died before it reported, its successor would have sent those changes again.

The likely cause, not confirmed, is that the producer's sending thread looks for unsent batches just before it takes the request that ends the transaction.
The position is now acknowledged before the commit begins, which needs no further round trip. `KafkaSliceWriterTest` holds that order.
