# Which gaps stop a source

Release 0.3.0 erred both ways. A source that only appends counted 13 of 68 events after compaction, and an upsert source missed deletes.
Yet Redpanda's transactions, an endless `delete.retention.ms` and tiered storage stopped sources that had lost nothing.

**Today** an offset that was not read stops the source, unless it is known to have held nothing that a view needs (`GapRule`).
[The manual](../docs/retention.md#gaps) lists what is known. Redpanda and tiered storage were imitated by a front before a broker, and never run.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The first view of a compacted topic of events | It needs `history = 'available'`. | Passing the gaps from before the source was created. The view would count less in silence, and the source would have to store where the log then ended. |
| Settings during an outage ([K1](bug-K1-missed-compacted-deletes.md)) | After 5 s in which no leader saw them, any delete may be gone (`SettingsWatch`). A reader trusted a setting for that long already. | Reading the topic again and dropping the keys that it lacks. That needs no operator, but a pass over all stored keys, and was not built. |
| A delete that expires during a first read | The survey counts the deletes in up to 16,384 batches of a partition, and a fetch with gaps must still have them. A checksum of them is committed, so another reader can survey them again. Beyond those batches, or if the checksum differs, the read must be younger than `delete.retention.ms`. | Only that age. A first read under a short or hidden setting would always stop. |
| Redpanda's fences | A missing offset for each transaction that follows, if the topic was never seen compacted. | Any gap under `cleanup.policy = delete`, which hides a lost segment and a policy that was changed back. One offset just before a transaction's first batch, which two producers at once break. |
| A truncation that the broker does not report | When the leader epoch rises, fetch the record before the position, and compare its epoch. That is one fetch for each change of leader, with code that was there. | `OffsetForLeaderEpoch`. It also works if compaction has removed that record, but is a further kind of request. |
| "Out of range" | Ask for the log's end and start, and fetch again if the offset lies between them (`RangeCheck`). | A number of retries, which would delay every true stop. |
| `wait_for_offset` without brokers ([Q22](bug-Q22-wait-for-offset-without-the-event.md)) | `57P03`, 3 s after one leader's offsets were first seen to be past the event. | Counting from the call. A failover would then fail waits whose brokers are well. |

## What a second look found

- A restart stopped a first read at 63,973 of 400,000 keys, although nothing had been cleaned meanwhile. Only the first reader knew the deletes, and
  after an outage no age counts. Hence the checksum. Storing the list would have cost up to 196 kB a partition in every commit.
- A delete that was written after the survey made up, in the count, for one that had expired.
- A topic that was first compacted during an outage kept a deleted key. The time without a watch counted only for topics that had been seen compacted.
  Each plan now carries it, since a reader may see the new policy before the leader does.

## What cannot be known

The known issues list these as K45 to K47.

An aborted batch that the cleaner has removed whole looks like any other gap. The broker's list names where the transaction began, but another
producer's records may have lain between there and the marker. Sequence numbers could count the producer's own, but they start again with
each transaction since Kafka 4.0. So a source that only appends stops there. An upsert source goes by its time, as for any gap.

A topic that is compacted only while nobody watches, and that loses no more than one whole batch of one record before each transaction, passes for one with fences.
