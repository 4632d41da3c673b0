# R47: a small write under many views killed a node

**Found by** a tester of the guards.

**How it showed.** An `UPDATE` of 1,000 rows under 1,500 views ended a node of 1 GiB with an `OutOfMemoryError`.

**Cause.** A heap dump had 89 MB of scratch memory, whose budget was 42 MB. Each tool was charged as if it had narrow rows and plain sums, but these had a `max` and a `count(DISTINCT …)` with tables of their own.

**Wrong guess.** `HeapGuard` was blamed for not adding small views up. The write was already applied in steps, and its rows took little.

**Fix.** `ToolWeights` charges a tool by its columns and its sets of values.

**Test.** `ManySmallPartsTest.aWriteUnderManyViews`.

**Cost.** On a small heap, such tools are dropped and made again sooner.

## The sum of all views

With 3,000 views the node still died. Of 221 MB, the store's 76,000 tables took 94 and definitions some 65. So the count that matters is views times shards, and the default is 256 shards where the script has 16.

**Fix.** The leader refuses a statement after which the relations would take over half of any node's heap (`CatalogRoom`). Nodes report their heaps, and a stored graph says how many tables it can fill (`StateTables`).
A table measured 450 bytes alone, and 1 KB with a segment and one pin's archive. It counts as 1.8 KB.

| Other option | Why not |
| --- | --- |
| A fixed number of views | One join in 256 shards takes as much as thirty sums in 16. |
| Go by what the heap holds now | Views of an empty table hold nothing, and the write that fills them cannot be refused. |
| Check on the gateway | Statements of several sessions would each pass. |

**Test.** `CatalogRoomTest` and `ManySmallPartsTest.viewsThatTheHeapHasNoRoomForAreRefused`, which failed without the check. A node of 1 GiB with slightly more views than now fit, 145 in 256 shards
and 1,810 in 16, lived through a pin and three writes of all rows. With 1,810, each write took 90 to 160 s on three shared CPUs.

**Cost.** Views with few keys are refused although they would fit: 300 of the kind that is now refused at about 140 ran with 141 MB of heap.

**Failed attempt.** Both versions counted during a replacement, up to an eighth over the limit. A tester of the upgrade then could not repair a marked view with 110 dependents, where 142 fit.
Only the new versions count now. So a cluster that is far over the limit is not protected from replacing all its views at once.

**Left.** A view of an earlier release counts as one table in each shard until it is replaced. Nothing keeps an operator from giving a full cluster smaller or fewer nodes.

## Versions that pins keep

A tester of memory and disks replaced a view with 130 dependents eight times, each time under a new pin. The old versions filled the heap, and commits stopped, also after a restart.
`CatalogRoom` had counted only the newest catalog. It now also counts what pinned and held epochs keep, and refuses further DDL with a retryable error.
Refusing the pin instead would not help, since it comes before the replacement that makes it costly. A version whose tables its successor has kept counts in full, which errs on the safe side. `CatalogRoomTest` shows it.

A tester of that fix killed a node by renaming ten views with long lists 42 times, under pins. A rename keeps the id, so those copies had not counted. They do now.

## A refusal at 200 views

An older script of the fault testers creates 200 views with a `count`, a `sum` and a `max` on nodes of 1 GiB, and now gets `54000`. Its cluster has the default of 256 shards, where the tests with 1,500 views have 16.
The guard admits 140 such views, as [the manual](../../docs/limits.md#views) says, and counts 128 MB for them. One node with these 140 had the following on its heap of 256 MB, after a full collection.

| State | Tables | Live heap |
| --- | --- | --- |
| No view | | 19 MB |
| Empty views | | 30 MB |
| 700 keys in each, with one row a key | 34,000 | 83 MB |
| 40 and 70 rows a key | 67,000 | 90 and 114 MB |
| Then a pin and an `UPDATE` | 67,000 | 147 MB |

**The refusal is right,** and nothing was changed. With 49,000 rows and one pin, the views took what the guard counts. At that rate 200 would leave 200 MB live, which is past the point at which views and checkpoints are refused memory.
The script's table stays empty, but the guard cannot know that. With 120 views the script passes, and keeps all its 120 pins.
