# Dying nodes, stopped commits and upgrades, tested

A model, the tester of the cluster, tested 6c5ecd6ed for 40 minutes on five CPUs of a busy machine, with nodes of 1 GiB. The finds' scripts are listed in [open.txt](../../testing/known-bugs/open.txt).

## Finds

Each showed at least twice, and passed with `CONTROL=1`. Thread dumps prove where N161 spends its time. The other causes were read from the code, or are guesses where that is said.

| Bug | What happens | It takes | Cause |
| --- | --- | --- | --- |
| N165 | Old disks serve 100 of 200 confirmed rows, although the worker that was given up has long been back. | Old copies of two disks, and a paused coordinator | `LostWorkers.heard` writes its note, but `RollCall:73` goes on sending the name to the others. |
| N160 | 900 users with privileges on 500 tables kill two of three nodes. After a restart and a `REVOKE`, all three died. | Plain use | `RightsRoom:22` allows for 16 times the encoded size, and an entry of a list is only a few bytes encoded. |
| N162 | One `UPDATE` with 150 patterns on a row of 4 MB stops all commits for 54 and 57 of the 60 s watched. | Plain use | `EvaluationSlices.run` looks at the time only between rows, and `WriteSender:67` sends a short request again after each rollback. |
| N164 | A catalog that the limits accept kills nodes at a restart: two at each of three starts, for 530 long functions. | Plain use at the limits | Not found. A single node starts, so probably the copies of the log or snapshot that go to peers. |
| N161 | A `DELETE` with 20,000 alternatives kills a single node. One with 25,000 keys holds all commits for 5 s. | Plain use | `Resolver:113-122` decodes and compiles it twice inside the epoch, with no bound. |
| N163 | 4,000 patterns kill a node, in one query. In four views, they killed two of three at an `INSERT`. | Unusual input | `ProgramSize` counts a compiled pattern as one step. |

## What held

| Probe | Result |
| --- | --- |
| The 16 reproductions of N15, N53, N54, N56 to N58, N61 to N63 and N94 to N96 | 15 pass. That of truncated wide rows cannot run, since its row of 70 MB is now refused, and passes with 30 MB. N94's `DELETE` passed with a `57P03`, which is N161. |
| `hunts/half-working-nodes.py`: 20 mixes of hung, slow and failing disks and of deaf, cut, paused and killed nodes, among five | Commits resumed within 8 s, and no confirmed row was lost. A 21st hit three nodes, and stopped commits until it was healed. |
| `hunts/key-lists.py`: long lists of keys of 17 types, against PostgreSQL | All 306 agree. |
| `hunts/large-statements.py`: 20 shapes, from one client and from 24 | 18 are answered or refused. |
| `hunts/catalog-growth.py` on one node | All parts but privileges end in a refusal, or ran for 100 s. |
| `hunts/random-rights-through-an-upgrade.py` | The catalog is the same after an upgrade from 0.6.0, kills and three restores. |
| Clusters that 0.6.0 had left stuck by N53, N54, N56 and N95 | Each commits after the upgrade. |
| 1,236 random transactions of indexes, added columns, replacements and writes | No epoch failed, and each index agreed with a scan. |

## Leads

- No input was found that starts a `CulpritSearch`, so it has not run on real processes here.
- `INSERT … ON CONFLICT DO UPDATE` shows N162 too. `Merge:215-225` charges its programs to nobody, so it may also have N161.
- A coordinator that returns empty beside a large catalog gets the snapshot, as in N164.
- Of 48 queries with 800 `NOT (a = … AND b = …)` from 24 clients, half got `54000`, which says not to retry.
- The chart without `--workers` was run only by N96's script.
