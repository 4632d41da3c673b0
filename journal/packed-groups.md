# Adding to groups in place

**Problem.** The write path, from a decoded batch to three replicas, was 38% of the main job's CPU time, and most of it only changed a row's form.
A row was interned, and its state copied out, decoded, merged, encoded, compared and copied back. A prototype that added to bit fields in the store
took 0.49 of the time. It had fixed widths, keys of whole words, no NULLs, no retractions and no readers downstream.

**Today.** Rows that travel in blocks are added to [packed groups](../docs/internals/store.md#packed-groups) where the store has them. The store's inner loops
are shorter too. The write path takes 0.71 to 0.74 of its former time and the whole job about 0.94, so **the prototype's gain is not reached**.

## The design

| question | choice | instead of |
| --- | --- | --- |
| How does a row say its form? | A packed state starts with a varint that is longer than it need be, which no release has written. It costs nine bits. | A layout for each view, which older views could gain only by a rewrite. |
| Who picks the widths? | Each row. Its number of words gives all its fields' widths, and a row that overflows takes more words. | Widths for each table. Under skewed keys the few hot rows would widen all others. |
| What if a value does not fit? | That one accumulator's share of the row goes to the general grouping table, and is folded in after all blocks. | Taking back the row's other fields, or a side table of carries. |
| Empty and failing groups? | A count that would reach zero does not fit, and a group with an error is never packed. | Cases of their own. |
| What do views downstream get? | One change for each group, from its undo entry to its last state. | Two changes, with a state between them that no rows give. |
| What do followers get? | The same delta as before. Logs, transfers, backups and pins know nothing of packing. | A run with keys of one width. It would spare a follower about 6 of its 150 ns. |
| Which tables are packed? | Those whose rows come in blocks while they are in memory. Others would only pay in space. | All. |

[An earlier attempt](write-path.md#fixed-words-in-the-stored-row) gave each number a word, and lost. With bit fields the main job's usual rows keep their cells of 32 bytes.

## Measurements

A throwaway driver ran the main job's five views on one thread, over 256 shards of a leader's and a follower's real store. It had 5 million items and
buyers, epochs of 200,000 events, 24 million events of warm-up and three rounds of 5 million. The machine, a 32-CPU Intel server, had a load of about 60, so the old build ran
at the same time on the same four CPUs. The figures are ns of CPU time for each event in the middle round, and the ratio counts two followers. Each step includes those above it.

| step | ship | leader | a follower | ratio |
| --- | --- | --- | --- | --- |
| Before, in two runs | 148, 144 | 651, 694 | 205, 216 | 1 |
| In place, with each row's shifts looked up. It had 20 million keys, where the old build took 157, 891 and 334. | 153 | 724 | 328 | 0.89 |
| One loop for each length, and probes that keep their keys' words | 143 | 514 | 188 | 0.86 |
| The undo log's next lines fetched ahead, and probes' arrays reused. The old build did not run beside this step and the next. | 158 | 536 | 177 | |
| Twelve helpers inlined by a JVM option | 147 | 526 | 160 | |
| The combiner samples keys in place of a trial | 141 | 468 | 145 | **0.71** |
| The limit: 1.47 overlapped misses a replica, and 2.3 rows scattered | 45 | 25 | 25 | 0.10 |

Memory was the same, and so were deltas. Live bytes, and with them segments, grew by a quarter, since a packed state has whole words. A checkpoint's byte went from 9.4 to 7.9 ns,
which about makes up for that. A scanned row's copy went from 57 to 49 ns.

### At the full load

The main job ran on 8 cores of an AMD EPYC (family 25), for 20 s after 30 s of warm-up, at 66a4b335 and with these changes alone, in turn. The host
disturbed all runs but the last, and the old build's more, so the ratios are rough. Only the last run met the goals for freshness and latency. The old build's first run
did not end within its time. All answers of the others were right.

| | before | after |
| --- | --- | --- |
| CPU seconds per million events | 3.03, 3.07 | 2.87, 2.89, 2.82 |
| The lanes' ns for each event, decoding included | 1,500, 1,530 | 1,330, 1,290, 1,320 |
| Memory at the end, GiB | 14.5, 13.7 | 14.2, 14.6, 14.3 |
| Disk at the end, GiB | 4.1, 4.0 | 4.5, 4.8, 5.0 |
| MB written a second | 201, 187 | 223, 239, 249 |

Checkpoints and scans took about as much time as before.

Together with the [shorter commit path](stages-and-wake-ups.md) and the gateway's changes, 26f0bf26 took 2.81, 2.33 and 2.56 CPU seconds per million events,
in turn with release 0.3.0's 2.98, 2.64 and 2.91. The queries' p99.9 was worse in all three pairs, and the cause is not known.

## What we learnt

- **The loops are bound by instructions, not by misses.** On busy hyperthreads they ran at about four instructions a nanosecond. Waiting for memory is a tenth of the leader's time.
- Adding to a sum took 70 instructions while each row's shifts were looked up, and takes about 45 with constant ones. A third of those move values between registers and the stack.
- One call in a loop, however rare, drives its values out of the registers. The rare read of an array's last bytes did that to every loop over keys, and now has no call.
  The low limits on inlining that [speed up a node's start](warm-up.md) left three more calls in the followers' loop. Raising the limits for all code gained no more than naming the helpers.
- A store that misses the cache holds up all later ones, those to the stack too. So the undo log is read before it is written.
- One row in 64 went through the combiner as a trial. That gave nearly every shard a few records in every epoch, whose general path ran cold at over 1 µs each.

## Not built

- **Scans and checkpoints in memory order.** Here the walk of the index and its misses were about 30% of a scan's copying and a seventh of a checkpoint. The rest is versions, copying
  and files. Segments would need an unsorted kind, and a scan could no longer go on at another replica.
- Generated loops, with every width and offset constant. Fields, the saving of rows and the delta are a third of the leader's time, and might halve.
- Packing for sums of floats, for extremes of text, and for extremes or distinct values that can be retracted. One such call keeps its whole aggregate general.
- Adding combined records in place. They are merged with a packed state as with any other.
