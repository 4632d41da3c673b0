# Keeping one input from stopping the cluster

## The problem, and today's choice
All views share one epoch, so whatever one view, row or statement does to an epoch, it does to all. Five small events could kill every
node, a `DELETE` that matched nothing held commits for 27 s, and one overflowing join stopped them for good.

Today there are four lines of defence, from the smallest unit to the largest:

| unit | rule | where |
| --- | --- | --- |
| a row | One function may spend a constant plus a multiple of the row's own size. Beyond that the row fails. | `RowLimits` |
| a write | It is measured, views included, before it changes anything. A long scan leaves the epoch. | `WriteRoom`, `RowEdit` |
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

A view that asks for one huge array is refused it if the heap is short (`HeapGuard`), and so fails before it can kill its node. One that
fills the heap in small pieces is not caught. The JVM exits at the first `OutOfMemoryError`, and that stays so: one thrown inside the
store could leave a shard that cannot be undone. A file that names the view at work would survive the exit, but would also blame
the busiest view for every `kill -9`, and wrongly suspending the main job is worse than the fault.

## Rows
A limit on time, or on a batch's bytes, would let an insertion pass and its retraction fail. So each limit is a function of the row's
arguments. A fixed limit does not work either: 500 kB of text is a fair input to `replace`, and 15 MB made from one integer is not.
Hence a constant plus a multiple of the input, whose bytes the source's budget has counted already. The constant for strings is 8,192
because a batch has 2,048 rows, which then take 16 MB for each function.

Where a linear algorithm exists it is used instead of a limit: `strpos`, `replace` and `split_part` with a long needle, and `translate`.
`9e131000` into `NUMERIC(12, 2)` needed no limit, only a look at the exponent before scaling.

## Writes
| option for the cost of views | verdict |
| --- | --- |
| Multiply by the number of views | It overcharges filters and aggregates, and misses `repeat` and hopping windows altogether. |
| Run a sample | Skew defeats it. |
| **Run the views' first step on all rows, count the bytes, and throw them away** | Built, for writes of more than 256 rows. It does that step twice. |

The first guess was that a byte sent to a view costs as much as a byte of the table. With that, a `COPY` of 200,000 rows (8 MB) into a
table with five indexes passed the check and still killed two of three nodes of 1 GiB, while 25 MB without indexes did no harm. A view's
bytes now count three times. That weight comes from this one experiment, and where the heap went was not profiled.

A write that is admitted still runs inside one epoch. With one contended core for each node, 100,000 rows into five indexes held an unrelated
view for 4 to 8 s, and 600,000 rows without indexes for 2.5 to 5 s. To bound that, a write must be staged over several epochs and
published in the last, as a new view is. That is not built.

| option for a long `UPDATE` or `DELETE` | verdict |
| --- | --- |
| Scan a piece in each epoch, at the leader | The leader would keep state between requests, and lose it when it moves. |
| Make it an ordinary transaction, and retry on a conflict | It never ends if one of its rows is a hot counter. |
| **Scan at the gateway, and have the leader run the statement again on the batches that have changed** | Built. It is PostgreSQL's `read committed`. |

Every lone statement first tries the old way, with a budget of rows, so short ones still cannot conflict and cost nothing more.

## Sessions
Gateways do not know each other's addresses. Sending every session in each heartbeat would cost megabytes a second for a table that is
rarely read, so a coordinator passes each question on instead. Short queries record no text, to keep their path free of stores.
