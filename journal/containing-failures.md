# Keeping one input from stopping the cluster

**Problem.** All views share one epoch, so whatever one view, row or statement does to an epoch, it does to all. Five small events could
kill every node, a `DELETE` that matched nothing held commits for 27 s, and one overflowing join stopped them for good.

**Today.** A row, a write, a view and a session each have a limit of their own, and only the one that passes its limit fails or waits. The
table lists these four lines of defence, from the smallest unit to the largest.

| unit | rule | where |
| --- | --- | --- |
| a row | One function may spend a constant plus a multiple of the row's own size. Beyond that the row fails. | `RowLimits` |
| a write | It takes a bounded part of each epoch, views included. A long scan leaves the epoch. | `WriteRoom`, `RowEdit` |
| a view | Its second failure in a minute suspends it. | `ViewFailure`, `ViewFailures` |
| a session | It can be seen and ended, times out, and shares a cap on held epochs. | `Activity`, `HeldEpochs` |

Unless it says "built", an option below was only weighed.

## Suspending a view
| option | verdict |
| --- | --- |
| Catch the exception in the lane, mark the view as failed, and commit the epoch | No rollback, but the operator may have half changed its tables, and a table's write that fed it may be half applied. |
| Count restarts in each worker | Workers must agree on the schedule, so the decision has to be in the catalog anyway. |
| **The worker names the view, and the leader rolls back and logs the suspension** | Built. The catalog of an epoch says exactly which views it kept up to date, so no read can take old rows for current ones. |

The first failure only rolls back, since a suspension costs a rebuild. The worker used to ask for the rollback by renewing its
incarnation after a second. It now tells the leader at once, and two rollbacks held an unrelated view for 0.5 to 0.7 s on a busy machine.

Resuming is a replacement with the view's own text. Going on from the suspended state would need the changes that it missed, which
tables do not keep.

A view that has asked for much in one stage, at once or in pieces, is refused more if the heap is short (`HeapGuard`), and so
[fails before it can kill its node](sizing-by-worst-case.md). The JVM exits at the first `OutOfMemoryError`, and that stays so: one thrown inside the
store could leave a shard that cannot be undone. A file that names the view at work would survive the exit, but would also blame
the busiest view for every `kill -9`, and wrongly suspending the main job is worse than the fault.

## Views that are slow, or fill the disk
Every view's steps are timed on each lane, and the thread's CPU time says how much of that was work (`Overruns`). Wall time alone would blame views for
pauses and busy machines. The coordinator's view of who holds an epoch back was no use for the same reason. There is no limit that suspends a view at
once, however long it takes: a ranking that reads its input again may need many seconds, once, and would need them again after a rollback.

A view that fills the disk is not suspended, since that frees nothing and costs its state. Its sources wait instead (`DiskHogs`), early enough
that the rest of the disk serves the others. Views that share a source with it wait too. A disk that is really full still stops all sources, since
every epoch needs the log.

## Rows
A limit on time, or on a batch's bytes, would let an insertion pass and its retraction fail. So each limit is a function of the row's
arguments. A fixed limit does not work either: 500 kB of text is a fair input to `replace`, and 15 MB made from one integer is not.
Hence a constant plus a multiple of the input. The constant for strings is 8,192, and [batches are sized for it](sizing-by-worst-case.md).

Where a linear algorithm exists it is used instead of a limit: `strpos`, `replace` and `split_part` with a long needle, and `translate`.
`9e131000` into `NUMERIC(12, 2)` needed no limit, only a look at the exponent before scaling.

## Writes
A write that does not fit one epoch is [staged and applied over several](staging-large-writes.md).

| option for a long `UPDATE` or `DELETE` | verdict |
| --- | --- |
| Scan a piece in each epoch, at the leader | The leader would keep state between requests, and lose it when it moves. |
| Make it an ordinary transaction, and retry on a conflict | It never ends if one of its rows is a hot counter. |
| **Scan at the gateway, and have the leader run the statement again on the batches that have changed** | Built. It is PostgreSQL's `read committed`, so [a retry that reserves the table](bugs/Q14-long-update-read-committed.md) has replaced it. |

Every lone statement first tries the old way, with a budget of rows, so short ones still cannot conflict and cost nothing more.

## Sessions
Gateways do not know each other's addresses. Sending every session in each heartbeat would cost megabytes a second for a table that is
rarely read, so a coordinator passes each question on instead. Short queries record no text, to keep their path free of stores.
