# Testing the typed catalog

The catalog got qualified names, typed grantees and footprints, a purpose for each view and a sealed `RelationStatus`, and five packages were split. None of that was to change behaviour. A model that had not written it checked 01c68051f in three ways, and found no new bug.

## The reproductions of earlier bugs

Each ran once, on real nodes, up to six at a time on eight CPUs. A pass of one that depends on a race proves little.

| Group | Scripts that held | Cases that held |
| --- | --- | --- |
| Guards | 38 of 38 | |
| Isolation | 2 of 2 | |
| Refusals | | 8 of 8 |
| Writes | 20 of 20 | |
| SQL | 3 of 3 | 25 of 25 |
| Subscriptions | 7 of 7 | |
| Backups | 4 of 4 | |
| Views | 22 of 23 | 17 of 17 |

`replace-planning-stalls-gateway` does not reach its subject. Its view of 150 joins gets `54000`, since a node of 1 GiB has no room for it. Release 0.5.0 refuses it in the same words. A copy on one node of 4 GiB holds on both: other sessions go on, and the replacement takes 69 s, against 67 s in 0.5.0. A first run of that copy, beside five other scripts, reached its limit of 90 s.

`ranked-wide-rows-suspended.patch`, a Java test, did not run. Nor did the groups on sources, sinks and upgrades, which other testers had.

## The same statements on 0.5.0

About 170 statements ran on both builds: names with dots and quotes, renames, functions, grants, `pg_read_all_data`, system tables and the pausing of sinks. The answers differ in two ways.

| Statement | 0.5.0 | Now |
| --- | --- | --- |
| `GRANT` or `REVOKE` on `a.b` for the table `"a.b"`, or on `"tidemark.users"` for the system table | It is taken for the other name. | `42P01`. This is meant, and the changelog has the first. Queries still take both. |
| `TABLE "information_schema.nope"` | `0A000` | `42P01` |

Then a cluster with grants, a failing view and one over it, an index, a paused and a waiting sink, and a source with a password was read at a pin, and restored from both kinds of backup. The answers were the same for 0.5.0, for the new build, and for the new build on backups of 0.5.0. The copies kept the rights and the failing rows, and their sinks and backups were paused. Only the copy from the continuous backup asked for the password again.

## Reading

The changes to the product's code in d20c656c0, 5aaad652b, 6255466ab and 620af8a83 were read for rights, secrets, restores and statuses. That led to the names above, and to nothing else. The commits that move files or generate copy methods were not read.

A pin now changes a retryable status to `55000` when the error is made, and no longer in the snapshot's list. That was read, but the comparison did not provoke it.
