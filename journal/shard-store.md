# The shard store

**Problem.** Every changed row passes through three replicas. Each of them must offer reads at an epoch, rollback, pins and key ranges, and
be able to take over as leader at once. The aim was 50 ns for each changed row.

**Today.** Leaders and the other replicas have the same structure: rows off the heap that change in place, a hash index, and an undo log for
recent epochs. On disk there are a write-ahead log and whole checkpoints. The aim is missed. Later pages add [smaller rows](write-path.md),
[state larger than memory](eviction.md) and [archives for long pins](archives.md).

All figures are from a shared 32-core AMD EPYC virtual machine.

## Indexed followers or segment-only followers

Both prototypes are `storage/prototype/ReplicaForms.java` in commit de55138, removed in 7fd1696. They run a quarter of a
Marrowgate-like load on one thread: 64 shards, 9.3 million live rows of 32 bytes, 1.53 changed rows an event. Bytes are counted
and not written, so the kernel's share is missing. Two runs, on a nearly idle machine:

| For each changed row | A: index, undo log, whole checkpoints | B: sorted segments, merged four at a time |
| --- | --- | --- |
| Leader, with its compaction | 102, 83 ns | 112, 93 ns (index, sort, merges) |
| Follower, with its compaction | 100, 81 ns | 33, 26 ns |
| Bytes written by each replica | 61.5 | 89.9 |
| Point read on a follower | 64, 47 ns | 493, 301 ns (7 runs, all in memory, no filters) |
| Takeover of 64 shards | nothing to load | 508, 349 ms |

I expected merging to cost more CPU than indexing. It costs a third, and over three replicas B uses about 40% less. The prototype
flatters B: rows have a fixed width, and its merges keep no versions for the floor or for pins.

We chose A all the same, for three reasons:

- Three replicas share a 450 MB/s disk, and B writes half as much again. A follower with an index also has the old value at hand, so
  a delta can hold only the changed bytes. That made the real deltas 15 bytes for rows of 26.
- B's takeover grows with the state. Recovery must not.
- Gateways read replicas in place, and the audit scans them.

If CPU turns out scarcer than the disk, a third replica in form B is the next thing to try.

## Versions

Rows change in place, and the old row goes to a sequential undo log. A row's version is the position of that entry, and an epoch
is the log's length at its seal. So the open epoch needs no number, and moving the floor frees whole blocks without visiting a
row. Only when a pin exists, or keys were deleted, are the expiring entries read. Versions that pins see move to a second map,
which is freed whole with the last pin, or [to an archive](archives.md). I did not build version chains with free lists: they cost one more cache miss for each
change, to free the old version.

## What the real store costs

The aim was 50 ns a row, and it is missed. `StoreBenchmark` has 42 million rows. The first version (97d180f, at load 8) took
174 ns on the leader, 118 ns on a follower and 100 ns on each replica for log and compaction. The table below has three later
variants, run at the same time for 30 epochs at load 41, so it compares only with itself:

| ns for each row | Leader get | Leader put | Follower | Log and compaction | Scan |
| --- | --- | --- | --- | --- | --- |
| Patches in place, fixed-size copies, plain segments | 62 | 82 | 113 | 67 | 40 |
| Also prefetching the undo log and the delta, and scans without a branch per slot (kept) | 60 | 81 | 109 | 68 | 33 |
| The same with the JDK's internal `Unsafe` for `MemorySegment` | 46 | 73 | 98 | 55 | 30 |

- I guessed that stores to the cold undo log were the main stall. Prefetching it gained next to nothing. The profile is flat: about
  28 ns waits for the index and the row, and the rest is spread over hashing, copying and patching.
- `Unsafe` gains 10 to 20%, but needs an internal export. It would change four lines of `Native`.
- Segments first held each value as a patch from the row before. They came to 28.7 bytes for rows of 25.8, because
  variable-length fields do not line up. Plain values take 27.8, and less CPU.
- Not tried: letting `put` reuse the probes of the `get` before it.

## A second pass over the write path

Storage was 33% of the main job's CPU: followers' apply 12, compaction 6, the leader's put 5 and its get 3.5. About a third of that waited
for memory, and the rest was flat. The variants ran at the same time on two CPUs, in two batches, with 60 epochs each.

| ns for each row | Get | Put | Follower | Log and compaction | Scan |
| --- | --- | --- | --- | --- | --- |
| Before | 48 | 62 | 86 | 52 | 26 |
| Less work for each row, prefetching only the average row's length | 60 | 48 | 71 | 54 | 27 |
| The same, with addresses masked so that the compiler drops its bounds checks | 62 | 47 | 74 | 56 | 30 |
| Less work, prefetching 56 bytes as before | 47 | 46 | 70 | 49 | 18 |
| The same with `Unsafe` through method handles (chosen, ee5552e) | 40 | 43 | 60 | 45 | 19 |

"Less work" is four things. A put takes the row addresses that the get before it found. They check themselves, since a freed cell
holds no key, so the dataflow needed no read-modify-write call. A row that keeps its size never looks at its slot. A delta lists a
run's keys before its changes, which spares followers a pass over the patches. A scan finds the rows with newer versions without a branch.

- **Prefetching is touchy.** Computing the slot's address inside the loading loop cost a get 8 ns more. Leaving out the slot's second
  cache line cost 12 more, and rows cut to their average length 13, because a value is copied with a fixed 32 bytes. Any miss outside a
  tight loop is paid in full.
- Masked addresses gained 17% in a loop of loads alone, and nothing in the store.
- `sun.misc.Unsafe` is due for removal. It is four method handles in `Native`, and the row above them is the price of going back.

I did not build rows inside the hash table, which would save one of the two misses. With 64-byte slots a row would take about 107
bytes instead of 67. Nor did I sort the rows' memory by hash, which would make scans sequential: rows now lie in the order in which
their keys first came, so the hot ones share pages.

An ordered table's leaves hung under one sorted array, and each new leaf shifted it. That was 18% of the CPU once one shard's table had
4 million keys. They now hang in groups of up to 512.

## Disk: twice the live data means writing everything twice

With files held to twice the live data, the log gets a little less room than the segments take, so each byte logged brings 1.4
bytes of segment: 37 bytes a row were measured, 15 of them delta. At 3.6 million rows a second, three replicas would write
400 MB/s. By arithmetic, a limit of three times would bring that to about 270 MB/s and halve the CPU for compaction. The limit is
one constant in `LogAllowance`.

The test of that limit first measured 2.7 times. Checkpoints of replicas whose horizon had not moved used up their turns and freed
nothing, and segments that were still empty made the log's allowance too large. Another test showed that a few surviving rows
could hold a large slab, depending on what addresses `malloc` returned. The allocator now prefers the oldest slab.

[The write path](write-path.md) has a third pass, and [another page](who-compacts.md) has the trial of shared compaction.
