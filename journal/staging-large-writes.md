# Writes that are too large for one epoch

**Problem.** A write ran inside one epoch. So every other view waited for it, for 2.5 to 5.3 s on nodes of 1 GiB, and its size was limited
by the heap: a `COPY` of 600,000 rows into five indexes got `54000`. A dimension table of several million rows could not be loaded
atomically at all.

**Today.** A large transaction sends its rows ahead to a hidden table. Its commit then locks the tables that it writes, and applies the rows
over as many epochs as they need. Those tables are [read without it](bugs/B34-large-change-cannot-be-read.md), readers of their views wait, and all other views stay fresh.

## The three parts

1. **Staging.** The gateway sends pieces of up to 16,000 rows or 384 kB ahead, six requests at a time, and reads from its client no faster. They are
   ordinary writes to a hidden table of shard 0, so they are replicated, run exactly once and can be evicted to disk (`Upload`).
2. **Applying.** The commit locks the tables. Each epoch checks the next pieces against the stored rows, cuts them into steps and applies those, until
   the table's rows and what its views have sent fill the epoch's room (`StagedRun`, `WriteRoom`). If a piece fails, the steps are applied backward.
3. **Publishing.** The lock is a `ViewError` on the table, so it commits with each epoch, and every path that reads already honours it. The epoch
   with the last step lifts it. Statements wait for that epoch at the gateway (`TableWaits`).

All progress lies in the shard. A new leader goes on with it, a rollback takes it back, and a backup contains it, with no code for any of these.
A write that ends in its first epoch takes and lifts its lock within that epoch, and stores no steps.

## Options

Only the first was built then.

| option | verdict |
| --- | --- |
| **Lock, apply in place, and undo on failure** | It reuses the checks of small writes, and works for views that join the table with a stream. Readers of the table wait. |
| Check all pieces first, then apply | It needs a second table of keys to find duplicates among the pieces, and makes every good load pay for the rare bad one. |
| Load a new table, and replace its views as a build does | The old version stays readable. But a view that joins it with a source needs that source's history, which Kafka no longer has. |
| Let readers see the epoch from before the lock | That epoch would have to be kept for every pin taken meanwhile, and one query would read two epochs. It was [added later](bugs/B34-large-change-cannot-be-read.md). |
| Keep the old rows in an overlay, which readers merge | It triples the work, and the point reads, the shared results and the subscriptions would each have to know of it. A miss is a wrong answer.  |
| Spill to the gateway's disk | The lock would last as long as the gateway takes, and its failure would have to be noticed before anything could go on. |

## What a write costs

The cost of views used to be measured by running their first step twice. Now [their worst case](sizing-by-worst-case.md) only decides how small the
steps are, and what they have really sent ends the epoch's turn. A view's bytes count three times, since they are also unpacked, sorted and stored.

Writers of a table whose views have a lasting backlog wait up to 5 s and then go ahead. Refusing them was weighed, but the write may be what ends the
backlog, and the backlog lies in the store and not on the heap.

## What was measured

`LargeWritesTest` ran on three nodes that shared four otherwise idle CPUs of a busy machine. Each figure is one run. The wait is the longest that a write to
another table took to show in its view, and the goal is 2 s.

| write | nodes | the test took | wait |
| --- | --- | --- | --- |
| `TRUNCATE`, and a `COPY` of 5 million rows | 1 GiB | 31 s | **2.6 s** |
| A `COPY` of 600,000 rows into five indexes | 1 GiB | 18 s | 1.5 s |
| 8,000 rows of which a view makes 64 MB | 1 GiB | 13 s | 0.8 s |
| `TRUNCATE`, and a `COPY` of a million rows | 8 GiB | 6 s | under 2 s |

The runs at 1 GiB had a Java agent that forced full collections to measure the heap. The miss was not profiled.
