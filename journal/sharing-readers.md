# One reader for all of a worker's lanes, within one budget

**Problem.** Each lane had Kafka readers of its own for a fixed share of the partitions, and polled their sockets every 4 ms. Their memory
had no bound, a hot partition could use only one lane, and an idle worker kept waking.

**Today.** A worker has one reader for each source, with a thread that fetches and a budget for all its memory. Any lane may decode the next
slice of any partition.

## The four faults of a reader for each lane

- Every partition kept one whole unpacked batch, outside any budget. 64 partitions of zstd batches that unpack to 23 MB killed all nodes.
- A partition belonged to one lane. With half of a topic in one partition, that lane decoded its live events and its history, and ran its share of the stages too.
- Lanes with few partitions idled through a backlog, while those with many set the pace.
- An idle worker woke each lane 250 times a second, and sent 20 fetches a second for each lane and source.

## Choice

A worker has one reader for each source. Its own thread sleeps in a fetch, checks what comes, and wakes the lanes. Any lane then cuts a
**slice** from any partition: it unpacks up to 128 KiB into its own window, walks the records to find those that are due, and moves the
partition's position past them. Only that step is serial. The lane decodes the slice and runs stage 0 while the next lane cuts the next one.

| option | why not |
| --- | --- |
| Lanes steal whole partitions | It levels a backlog, but a hot partition still has one lane at a time. |
| Lanes claim whole batches, without unpacking them first | A claim cannot be taken back once a later one is made. But a batch may end early at a horizon, a limit, an unknown schema or a malformed record, and 145 kB may unpack to 900 MB. Cutting finds all of that before the position moves. |
| The fetch thread unpacks, and queues slices | One thread would unpack for all partitions, and the bytes would cross cores while they are in a cache. |

None of these was built. They were turned down on the reasons given.

Order within a partition is not needed downstream: aggregates do not depend on it, and upserts compare offsets.

### The barrier

Lanes meet a barrier at different times, since some are still in an earlier epoch's stages. The first to meet it ends reading for the epoch.
If a poll is under way on another lane, that lane notes the offsets and opens the next epoch when it leaves. So no lane waits for a lock
while another decodes, and a slice always belongs to the epoch whose offsets include it.

### The budget

| memory | bound | at the bound |
| --- | --- | --- |
| Answers on their way in, outside the heap and used again | an eighth of the heap's size | The connection is not read. |
| Compressed batches | an eighth of the heap, half of it dealt out as quotas | No fetch is sent. Partitions that wait for the horizon give up their batches to one that is starved. |
| Half-read batches' decompressors | one for each 4 MiB of that | The oldest is closed, and later unpacked again up to its position. |
| Records larger than the window | half of that, counted four times | The partition waits. |

Without giving up batches the cut by time deadlocks: the quota fills with partitions that are ahead, and the one that holds the horizon back
is never fetched. Partitions take turns by the batch and not by the event, or 64 half-read batches would evict each other and each slice
would unpack its batch from the start.

A record over 16 MiB is rejected. A limit that followed the node's memory would have let a replay on another node count other events.

### Waiting

A fetch asks for one byte and waits for as long as the topic has been quiet, up to 2 s, so a lone event reaches a lane at once. While events
keep coming, fetches are 45 ms apart ([20 ms at first](main-job-cpu.md#what-was-changed)) and one is aimed just before the barrier. Metadata
has connections of its own. When it shared the fetch's, the next fetch always took the connection first, and a reader stayed with a deposed
leader for ever.

A request times out only when no byte has come for 5 s, and fetches are sized to take a quarter of a second. Before, 8 MiB had to come within
5 s, so a link of 24 Mbit/s, shared by three nodes, never delivered anything.

## What an unrelated view saw

`KafkaLimitsTest` follows a small view beside each hard input. On a busy machine, with the broker and three nodes on three cores, it trailed by at most
0.6 s on nodes of 1 GiB and 1.2 s on nodes of 8 GiB, except beside 1,000 partitions: 3.0 to 4.2 s. I blamed the broker, which had just created them.
A profile showed the leader instead. For each partition that it might move, it summed the costs of all of that worker's partitions. It now keeps those sums, and the next run gave 1.4 s.

## What is left

- At low rates a fetch's fixed cost dominates. `bench sources --rate 400000` on a very busy machine, one run each, gave 1,670 to 3,190 ns an event as they arrive against
  1,350 to 1,730 in release 0.1.0, and 390 to 440 against 290 to 390 on a backlog. That is one lane, so it fetched every 20 ms where the release
  fetched every 50; a worker with several
  lanes fetches less often than before. Going to two fetches an epoch instead of four has since [saved nearly half of that
  cost](main-job-cpu.md#what-was-changed). I have not measured what that alone does to freshness.
- Snappy without Kafka's usual framing is unpacked whole by its library, so its stated length is granted first. A streaming decoder would need a window, and Go's encoders refer back over the whole batch.

## A worker that cannot reach Kafka

A worker's report says whether it gets no answer for a partition. The leader then takes that source's partitions from the worker, if another
member reads new events, the monitor has just had an answer, or some member has not tried yet. When all fail, Kafka is down, and moving would only deal the
partitions unevenly. A refusal, such as a missing right, moves nothing, or the error would vanish for a second with each move.

The monitor runs on the leading coordinator. If that node is the one cut off, events flow but nothing proves the tables fresh. So it gives up the lead
when it reaches no source at all. With only one of two Kafka clusters out of reach it stays, since two leaders could pass the lead back and forth for ever.
A coordinator without a worker does not notice.

## Measurements

`bin/tidemark bench replace` builds one aggregate over a history of orders, half of them in one of 64 partitions, and replaces it while 450,000
more arrive each second. There are no queries and no other views. Each row is one run on a quiet 32-core AMD EPYC machine, with Kafka's log in memory and epochs of 200 ms:

| nodes, cores | JSON | first build | replacement | worst lag in it | result |
| --- | --- | --- | --- | --- | --- |
| 3, 6 | tidy | 231 million at 4.4 million/s | 255 million at 6.1 million/s | 0.51 s | not checked: the run's time limit ended it first |
| 6, 12 | untidy | 228 million at 3.4 million/s | cut off by that limit | | not checked |
| 6, 12 | untidy | 58 million at 2.6 million/s | 68 million at 3.3 million/s | 0.46 s | right |
| 6, 12, release 0.1.0 | untidy | 59 million at 0.8 million/s | cut off by that limit | | not checked |

The first three rows include all other changes since the release, such as cheaper aggregation and partitions that are dealt by their cost. On six nodes only 6.5 to 7.8 of
the 12 cores worked, since the hot partition's worker has two. Splitting a partition between workers would lift that, but offsets would have to
commit as ranges, and the goal of a million a second does not need it.
