# Which gaps stop a source

Release 0.3.0 erred both ways. A source that only appends counted 13 of 68 events after compaction, and an upsert source missed deletes.
Yet Redpanda's transactions, an endless `delete.retention.ms` and tiered storage stopped sources that had lost nothing.

**Today** an offset that was not read stops the source, unless it is known to have held nothing that a view needs (`GapRule`).
[The manual](../docs/sources.md#gaps) lists what is known. Redpanda and tiered storage were imitated by a front before a broker, and never run.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The first view of a compacted topic of events | It needs `history = 'available'`. | Passing the gaps from before the source was created. The view would count less in silence, and the source would have to store where the log then ended. |
| Settings during an outage ([K1](bugs/K1-missed-compacted-deletes.md)) | After 5 s in which no leader saw them, any delete may be gone (`SettingsWatch`). A reader trusted a setting for that long already. | Reading the topic again and dropping the keys that it lacks. Such a comparison was [built later](comparing-keys.md), but cannot show every delete. |
| A delete that expires during a first read | The survey counts the deletes of a partition, [in parts](bugs/K47-many-deletes-stop-a-first-read.md), and a fetch with gaps must still have them. A checksum of them is committed, so another reader can survey them again. If the checksum differs, the read must be younger than `delete.retention.ms`. | Only that age. A first read under a short or hidden setting would always stop. |
| Redpanda's fences | A missing offset for each transaction that follows, if the topic was never seen compacted. The cluster's id or the topic's settings must be Redpanda's. | The same on any broker: compaction that was on only during an outage made Kafka's gap pass (K45). Any broker while the topic is watched, which [let Kafka's own losses pass](bugs/K45-loss-passes-for-a-fence.md). Only the id, which a proxy may replace. Any gap under `cleanup.policy = delete`, which hides a lost segment and a policy that was changed back. One offset just before a transaction's first batch, which two producers at once break. |
| A truncation that the broker does not report | Ask each later leader `OffsetForLeaderEpoch` before fetching from it (`LeaderEpochCheck`). The record before the position must not be of an earlier epoch either, since a log that never had ours names the end of an earlier one. | Only comparing that record's epoch. It missed a record that compaction had removed (K46), and a log that had grown back to the same end. |
| A move, if the log cannot be read at the old source's offsets | Refuse, after 15 s if a broker only fails to answer. A check that was made while the old source stood and the new one was behind is made again. | Taking every failure but a truncation for a pass (K46). |
| A raised `delete.retention.ms` | Each value holds for the deletes of its time, and is committed with the time of its end. | Forgetting it at the raise. The cleaner stamps a delete's end when it first meets it: a delete went 12 s later although the setting was then an hour, and the source ran on. Guessing the old value after a failover, which needs no stored field but stops sources needlessly. |
| "Out of range" | Ask for the log's end and start, and fetch again if the offset lies between them (`RangeCheck`). | A number of retries, which would delay every true stop. |
| `wait_for_offset` without brokers ([Q22](bugs/Q22-wait-for-offset-without-the-event.md)) | `57P03`, 3 s after one leader's offsets were first seen to be past the event. | Counting from the call. A failover would then fail waits whose brokers are well. |

## What a second look found

- A restart stopped a first read at 63,973 of 400,000 keys, although nothing had been cleaned meanwhile. Only the first reader knew the deletes, and
  after an outage no age counts. Hence the checksum. Storing the list would have cost up to 196 kB a partition in every commit.
- A delete that was written after the survey made up, in the count, for one that had expired.
- A topic that was first compacted during an outage kept a deleted key. The time without a watch counted only for topics that had been seen compacted.
  Each plan now carries it, since a reader may see the new policy before the leader does.

## What cannot be known

The known issues list the needless stops as K47.

An aborted batch that the cleaner has removed whole looks like any other gap. The broker's list names where the transaction began, but another
producer's records may have lain between there and the marker. Sequence numbers could count the producer's own, but they start again with
each transaction since Kafka 4.0. So a source that only appends stops there. An upsert source goes by its time, as for any gap.

In the cases below the source goes on, and each is a [known issue](../docs/known-issues.md).

| What the source sees | Harmless | A loss | A stop would hit |
| --- | --- | --- | --- |
| The same settings at two looks, and a gap | The cleaner removed an overwritten value. | `delete.retention.ms` was low between the looks, and a delete went. Kafka gives settings no version. | Every upsert source that trails the cleaner. [Comparing keys](comparing-keys.md) now tells most cases apart. |
| Missing offsets before a transaction on Redpanda, in a topic never seen compacted | Redpanda's fences, as long as the count below comes out even. | Events that went by unwatched compaction, or that the broker lost. | Every topic with transactions on Redpanda. |
| A log that begins at the position, under a later leader | A quiet topic has expired. | It was [truncated, grew back and was trimmed](bugs/K46-copy-hides-a-truncation.md) in an outage. | Every quiet topic whose broker restarts. |

## Counting fences across fetches

Fences were first counted within one fetch, and up to 64 without a transaction passed if the log went on. So a small loss in a backlog nearly always passed.
Now such a fetch waits while the count goes on through the log, until it comes out even (`FenceSearch`). If the log ends first, its gaps are judged like any others.
Counting behind the reader would have needed a committed count, and would have stopped only after wrong answers. Looking ahead shares the search for markers.

Open transactions do not make it stop needlessly, since only offsets below the last stable one count. In Redpanda's source a transaction's first offset
is its fence (`producer_state.cc`), so that holds the stable offset back. This was read, not run.

A transaction whose own fence is not counted can still stand for one lost offset:

- It was open where the source began. Later readers [inherit the count](bugs/K45-loss-passes-for-a-fence.md). Its fence has no producer's name, so only a count from the log's start could place it, and retention removes that start.
- It began and ended behind an open one. The same bytes result if it began at the lost offset, and another has begun since without writing.
  Only a moment with no open transaction tells the two apart, and a busy topic may never have one.

## K47 has no simple rule

Trusting a `delete.retention.ms` that is the same before and after an outage is what lost deletes in K1. A record that compaction removed leaves no key
behind, so nothing shows whether it was a value or a delete. Only reading the topic again and comparing all keys could tell, and [not even that in every case](bugs/K47-outage-stops-upserts.md), so the stop stays.
