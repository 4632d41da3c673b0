# Shorter loops from Kafka to the replicas

**Problem.** With [packed groups](packed-groups.md) the main job took 0.88 of release 0.3.0's CPU time, and the aim is 0.6. Half of it was in the lanes.
The machine code of their loops had 100 to 160 instructions a row, and Kafka's records took 700 on their way to the JSON decoder.

**Today.** Decoding takes 0.58 of its former time, the write path 0.88, and the whole job 0.84 to 0.92. No format has changed. **This alone does not reach the aim.**

## How it was measured

Two throwaway drivers ran the old and the new code at the same time, on four hyperthreads of a busy Intel server. Two runs of one build agree within 3%.
One driver cuts and decodes lz4 batches of 200 events. The other runs the views over 256 shards of a leader's and a follower's real store, with 4 million items and
buyers, in epochs of 200,000 events. Its totals count two followers. A change's own gain is from the profiles of such pairs, so it is rough.

| stage, ns of CPU time for each event | before | after | limit | what sets the limit |
| --- | --- | --- | --- | --- |
| lz4, records and JSON | 360 | 210 | 130 | lz4 takes 70, and the best prototype for JSON 50 |
| Expressions and shipping | 169 | 152 | 45 | 2.3 rows scattered |
| Leader | 504 | 432 | 65 | two overlapped misses for each of 1.47 rows |
| A follower | 171 | 154 | 45 | the same |
| The write path | 1,015 | 892 | 200 | |
| The same with the dashboards, while their tables fill | 2,970 | 2,640 | | |
| The same for two rankings and a join of wide rows | 4,840 | 4,560 | | |
| The same at 100,000 events a second | 3,930 | 3,470 | | |

### At the full load

The main job ran on 8 cores of an AMD EPYC (family 25), for 10 s after 32 s of warm-up, at c6777a13 and with these changes alone, in turn. All answers were right.
The host disturbed the second pair, which never became fresh. Its second run was catching up in long epochs, which flatters it.

| | before | after |
| --- | --- | --- |
| CPU seconds per million events | 2.57, 3.70, 2.37 | 2.17, 1.79, 2.19 |
| Freshness p99, ms | 337, 12,759, 290 | 240, 8,187, 272 |
| Queries' p99, ms | 6.7, 400, 6.2 | 6.2, 15.7, 5.9 |
| Queries' p99.9, ms | 9.5, 502, 9.3 | 9.7, 37, 9.9 |

Memory and the bytes written were the same in the other two pairs.

## What each change gains

| change | ns for each event |
| --- | --- |
| JSON's loops make no call, and a timestamp's seconds and fraction are one number. | about 70 |
| A slice's records are found once, in one loop, and handed over as arrays. Each was parsed twice, with six calls. | about 80 |
| Probes lie off the heap, and patches go by a table, so the loops that save and change rows have 105 instructions instead of 145. | 35 |
| A bit field's place is looked up for each row. One loop for each length guessed wrongly at every hot row. Zeros only set their tag. | 20 |
| A top-N skips rows by their first number, and sums are loaded in bulk, which scans share. | 18 |
| A hash index's homes start cache lines, so a search reads 1.05 lines instead of 1.37. | 15 |
| Short keys are hashed and split without an inner loop, and a short constant is compared as one word. | 15 |
| The keys of a batch search an ordered table's branches in step, and fetch their leaves together. | 150, with the dashboards |

A reader whose fetches bring under 128 KB now makes one in each epoch, not two. A trial of that took 0.62 of the fetchers' time. The gain was not measured again.

## What failed

| idea | result |
| --- | --- |
| Fetching an index's line in the loop that computes its address | Slower by a sixth of the misses' time. Only a loop of nothing but loads keeps enough in flight. |
| Parsing one record a word at a time, in a call for each | 140 instructions, and no gain. |
| Branches with constant sizes for rows of one key word and two value words | No gain. The compiler spilled as much as they saved. |
| Batches of 256 or 512 probes, or of 768 events | Within 3%. |
| The JVM's own limits on inlining and loops, no polls in loops, no spills to vector registers | Within the noise. |
| One search after another through the branches, without jumps | 165 ns a key, which was all that fetching the leaves saved. |
| Putting off a small store's saves of its manifest until they free some room | A full disk then kept 7 MB that it has to free. Dropped. |
| `O_DIRECT` for segments | Written, and dropped unmeasured. The page cache was only a tenth of a checkpoint on this kernel, and a restart would read the disk. |

I expected a third of the instructions in the store's loops, and got 0.7. With 14 registers, a quarter of what is left moves values to the stack and back.

## What is left

- **Work for each shard and epoch** is the largest item, and is flat inside: its objects and code are cold. With 64 shards instead of 256 the write path takes 0.90 at the full
  load, and 0.49 at 100,000 events a second. The default stays, since a cluster cannot change its shards as it grows.
- **Deltas that name each row's cell** would spare a follower a third of its time. Replicas' layouts part at every restart, and would have to be made equal again.
- **Sorted runs for ordered indexes.** The dashboards' one index is two fifths of their write path. Each move still costs a row, a tombstone and two visits to a leaf.
- **Scans and checkpoints in memory order.** The walk of the index and its misses are a fifth of a scan, and a tenth of a checkpoint.
