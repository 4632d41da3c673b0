# Recorded clients under faults, and random transactions

The tester of the record, a model, ran commit f71901b58 as separate processes on seven CPUs, for about 45 minutes.
The tools are in [testing/known-bugs/hunts/history](../../testing/known-bugs/hunts/history), whose `promises.md` gives the promises' numbers.

## Finds

| Bug | What happens | Cause | Runs |
| --- | --- | --- | --- |
| N110 | A transaction repeats a view's query with another `priority`, and writes a row. It commits, and the view is then a plain view without columns, whose totals are gone. With a new view in place of the write, each try gives `40001`. If another session creates a table meanwhile, it commits, and the old view serves the new one's rows. | `CatalogChanges:207` makes that statement an `ALTER`, which takes no ids. `Transactions:135` stores it as an unconditional replacement, so the replay shifts the ids, and `:350` publishes what was built under another statement's id. Read, and both symptoms were predicted from it. | 3 of 3 for each form |
| N111 | After `ADD COLUMN … NOT NULL`, `CREATE SINK` on an older view gives an internal error as `40003`, if its key has to be proven. | `KeyProof:165` applies the table's present columns to the older scan. The stack shows it. | 2 of 2 |
| N112 | A refused replacement still gives its client's next transaction `55006`. | The refusal is sent before an epoch without the build is served, and `PendingDdl` judges on that epoch's catalog. Read. | 17 of 20 tries |

Each script passes with `CONTROL=1`.

## Random transactions

`transactions.py` is new. It sends up to ten statements in a transaction: tables, sources, views, functions, indexes, sinks, schemas, renames, added and widened columns, and writes of up to 130,000 rows.
Some are cancelled, and some meet a second transaction. PostgreSQL 15 repeats them. Every relation is compared after each one, and so are readers and streams meanwhile, sinks' epochs, and earlier pins.

| Seed | Nodes and faults | Transactions | Result |
| --- | --- | --- | --- |
| 1 | Three, none | 231 | One difference, which was the script's own: events came before an `INSERT … SELECT`. |
| 2 | Three; kills, wipes and one-way cuts | 892 | N112. No state differed. The second wiped node had one of eight replicas after 90 s, on starved CPUs. |
| 3 | Three, none | 419 | An odd refusal, "renaming a function", which led to N110 |
| 4 | One, none | 411 | N111. `ALTER SCHEMA` gives unrelated DDL `40001`, as was known. |
| 5 | One, none | 779 | N111 again |
| 6 | Three; ten faults: kills, pauses, cuts, wipes and changes of leader | 745 | No state differed, and both wiped nodes caught up within seconds. |

The script grew between these runs, so a seed does not give the same statements now. It leaves out the triggers of N53 and N110 unless it is given `--known`.

## The record

`history.py` is the earlier recorder, with its checks unchanged. All runs left out `file_bounded`, which shows N32.

| Seed | Cluster and faults | Requests | CPUs busy |
| --- | --- | --- | --- |
| 9101 | Three nodes, heavy load; `isolate-long`, `one-left` | 26,166 | 81%, and over 95% before the first fault |
| 9102 | Three nodes and a serving node, on four CPUs; `broker-pause`, `overlap` | 21,992 | 97% |
| 9103 | Three nodes; `mute`, `kill-long`, `overlap`, `wipe`, `all-with-wipe`, `kill-all`, `kill`, `rolling`. A pin was read for 659 s. | 49,836 | 96% |
| 9104 | Three nodes, alone on their CPUs; `isolate-leader`, `damage`, `kill-leader`, `deafen`, `power-cut-all`, `disk-error`, `stutter`, `old-disk`, `forgetful`, `pause-leader`, `split` | 18,911 | 87% |

The first three shared their CPUs with the random transactions. That was a mistake: the first two ended after two faults, since the tables did not become fresh again, and no limit of time in them says much.

No record had a wrong answer or lost a confirmed write.

| Verdict | Promises |
| --- | --- |
| Broke by N110, though no record shows it | P1, P11, P12, P41, P82, P192 |
| Broke by N111 or N112 | P34, P41, P117 |
| Broke in the last run too | P3 and P48: tables were up to 2.8 s stale beside large writes and backfills (B4). P54: no new epoch came for 6.9 s around a deaf node, and for 2.6 s around a paused leader. |
| Broke only in the starved runs (B4, R39) | P55, P58, P59, P73, P114, P129, P179 |
| Broke by a needless stop | P19 and P128: after the sole broker's pause, a source whose last record had been trimmed stopped, as in K47. |
| Held in the cases that ran | P2, P4-5, P8-10, P13-18, P20-33, P35-40, P42-43, P45, P47, P56-57, P60, P65-67, P69-70, P72, P74-75, P78, P80, P87, P91-94, P96-99, P101-102, P111-113, P118, P130, P142, P159-160, P162-168, P170, P172-175, P177-178, P180-182, P184-185, P196, P199 |
| Not checked | P6-7, P44, P46, P49, P51-53, P61-64, P68, P71, P76-77, P79, P81, P83-86, P88-90, P95, P100, P103-110, P115-116, P119-127, P131-141, P143-158, P161, P169, P171, P176, P183, P186-191, P193-195, P197-198, P200-208 |

## Read without a find

Repeated and withdrawn writes (`WriteSender`, `WriteSequencer`), large writes and their undo, conflicts of upserts, the confirmation of epochs, leases and pins, and which reads protect a table from `TRUNCATE`, cursors and exports included.

## Leads left

- N110 should also show with `skew` in place of `priority`. If the repeated statement comes last, the view may be published without any backfill.
- `Soundness` accepts a catalog in which two relations have one id, as after N110. Restarts, backups and `DROP` were not tried on one.
- Both one-way cuts stopped commits for about as long as they lasted, 5.6 and 6.9 s. Try longer ones on idle CPUs.
- `BackfillStarts` recognises a view by its name. A transaction that replaces and renames views over a compacted topic was not tried.
- The random transactions have only integers, one user, no PostgreSQL source, no trimmed topic, no serving node and no restore.
- Faults of clocks, slow and narrow links, groups, and changes of the coordinators did not run.
