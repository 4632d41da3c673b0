# The promises of 0.4.0

**Problem.** Tidemark was built to promise [five things](../weaker-promises.md), and this release's manual adds many more. Features that pass their own tests
have broken where they met. So a model that wrote none of the code listed the promises, recorded clients while nodes failed under load, and checked the record.

## New promises

*Checker* is [the fault checker](../../docs/internals/testing.md#the-fault-checker). *History* and *timed* are two recorders outside this repository, each with its own model of the answers.
The first covers the promises of 0.3.0. The second was written from the manual for this check.

| | Promise | Checked by |
| --- | --- | --- |
| N1 | A view that cannot keep up [falls behind alone](../../docs/views.md#views-that-fall-behind), refuses reads, and catches up exactly. | Timed, but not that the others stay fresh |
| N2 | A critical view never falls behind. | Timed, with a cheap view only |
| N3 | A [serving node](../../docs/operations.md#serving-nodes) keeps the promises about answers and writes. | Checker, timed |
| N4 | A [watermark](../../docs/time.md) never falls. Late events count unless a view skips them, and then backfills and replays skip the same ones. | Timed, also with a quiet partition, but without `max_ahead` |
| N5 | A view with `EMIT ON WINDOW CLOSE` has just the rows that the watermark has closed, and they never change. | Timed |
| N6 | [Window functions](../../docs/time.md#window-functions) depend only on the rows, in whatever order those came. | Timed, for `lag`, `lead`, `row_number`, `sum` and `min` |
| N7 | So do as-of joins, also where times tie. | Timed |
| N8 | A [sink](../../docs/sinks.md) sends each committed change once, in order for each key. | Checker. Timed reads an `append` sink back through a source. |
| N9 | No commit waits for a sink, a backup or a serving node. | Nothing here |
| N10 | A restore of a [continuous backup](../../docs/backup.md) is exact at one served epoch, and reads on from its offsets. | Timed, from a folder, with and without `--at`. Not from S3. |
| N11 | It loses at most 10 s, plus the length of a failover. | Timed |
| N12 | Two releases [run side by side](../../docs/upgrading.md#without-a-stop), and going back loses nothing. | Checker, with `--next-release` |
| N13 | A query string or a pipeline is [one transaction](../../docs/clients.md#transactions), with its DDL. | History, timed |
| N14 | During a [large write](../../docs/clients.md#large-writes), its tables and indexes are read without it. | Checker and history, that each answer is whole. Not that no read waits. |
| N15 | The folders and backups of all earlier releases open. | Nothing here. The `Stored*Test` classes cover it without faults. |

## Promises that changed

| In 0.3.0 | Now |
| --- | --- |
| A source that only appends moved past what compaction had removed. | It [stops](../../docs/sources.md#gaps). |
| After `ADD COLUMN`, an upsert source showed the default in place of a value. Without a view, it showed old rows. | Both give `55000`. |
| State that an earlier release had spoiled was served. | It [gives `55000`](../../releases/old-state.md). |
| A costly view slowed its sources for all their views. | Only a critical one does. |
| `pin_epoch()` waited for bursts and large writes, so all of a pin could be read. | It waits only for critical views. |
| A restore lost all since the last single copy. | N10 and N11 hold. |

## Where the manual promises less than the five

| The promise | The manual |
| --- | --- |
| Each event counts once. | The conditions name inputs that cannot be told apart, mostly from Debezium or compaction. Some give a wrong row and no error, as K12 does. |
| A client's epoch never goes back. | It can across a restore, and with L4 and L5. |
| What is committed is saved. | A restore loses its last seconds of confirmed writes. Too many lost disks lose data. A sink deletes a backlog beyond `max_backlog`, and says so. |
| A query reads one epoch across all tables. | A view that is behind has no readable rows at that epoch. During a burst or a large write, nor has a critical one (B34). |
| Results trail by 2 s at most. | A normal view may be behind for any length of time. B4, B36, H41 and H43 pass the limit for the others. |
| Overload gives a retryable error. | A suspended view gives `55000`. |
| A pinned query works for 10 minutes. | **Weaker than in 0.3.0:** a view that was behind when the pin was taken gives `55000` for as long as the pin lasts. A large write to its table is enough, with no fault. Pins are limited to 128, and a restore loses them. |

Reprocessing is still atomic, with no new caveat. The ids are those of the [known issues](../../docs/known-issues.md).

## The runs on 332fac24

**No answer was wrong, and no confirmed write was lost, except those after a restored epoch.** Both checker runs had `--sinks --changes --serving 1`.
The machine was running other tests for much of the time, so the times say little.

| Run | Seed | Cores | Faults | Requests | What was missed |
| --- | --- | --- | --- | --- | --- |
| History | 44051 | 8 | 12 | 107,275 | A view over a large write gave `55000` under pins 19 times. 67 requests got `57P03` without a failure, and those that we looked at were B34. |
| History | 44011 | 4, overloaded | 1 | 14,407 | It was not fresh again in 163 s. Eight writes and DDL statements took over 90 s, and one partition trailed the others by 29 s. |
| Timed | 44032 | 8 | 10 | 3,288 reading transactions | Nothing. After the loss of all disks, the restore lacked 1.8 s of writes. |
| Checker, with `--grouped-from 4` | 44023 | 4 | 5 | 147,331 | Freshness. A wiped serving node took 35 s to return. |
| Checker, with `--next-release` | 44044 | 4 | 10 | 237,782 | Freshness, also in planned changes, where two subscriptions ended with `57P03`. |

Two earlier trials of the timed recorder, on overloaded cores, needed 87 s and over 90 s to be fresh after one fault, and were stopped. Its checks noticed all 18 forgeries of a record.
No pin was read for its whole 10 minutes. Full disks, suspended views and compacted topics were not tried.
