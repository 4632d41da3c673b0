# Waiting writes, portals and large catalogs after their fixes

The tester of rights, a model, ran commit 860d16c38 as separate processes on four busy CPUs, for about 20 minutes. It tried the fixes of N140 to N148, N160, N164 and N68.

## Finds

None takes a fault. Each showed at least twice, and its script passes with `CONTROL=1`.

| Bug | What happens | Cause |
| --- | --- | --- |
| N241 | Two replacements in one transaction turn another team's total of 99 into -1, and going back gives `55000`. | Read: `CutViews` takes each step for a move. The build sees only their sum, which leaves a topic out and is no move. |
| N243 | A transaction of 100 `GRANT … ON ALL TABLES` held up other writes for 26 to 41 s in four runs. On three nodes the leader changed several times, and once a write and the commit got `40003`. | Stack dumps: each step builds each table's list anew, in `HolderMap:51`. That runs on the gateway's loop, twice on the router's (`DefinitionChanges:352` and `:365`), and on the coordinator's (`CatalogKeeper:86`). |
| N240 | A suspended portal gives 49,990 rows after its `REVOKE`, once its user has dropped her own view. Dropping the table does it too. | Read: `Authorizer.requireStill` skips all needs and links of a relation that has gone. |
| N242 | With 3,500 users on 500 tables, no query can list tables or columns. | Read: `AccessRows:159` writes out every `relacl`, wanted or not. |

Only N243's script ran on release 0.6.0, where it lost its connection, probably to N160.

## What held

The scripts are in [hunts](../../testing/known-bugs/hunts).

- `history/permits.py`, seeds 1 and 2: 6,110 confirmed writes of ordinary users, beside large writes and revokes, through 11 kills, pauses and cuts. None was lost or applied twice, and no refused one took effect. Seed 2's 28 paged results were whole. Seed 1 did not page, for a mistake in the script.
- `migrations-of-users.py`, seeds 1 and 2: 701 transactions of DDL and writes ended the same for a user and for `tidemark`.
- `cut-off-totals.py`: none of 21 other replacements changed another team's totals.
- `portals-of-users.py`: portals finished beside drops and replacements. Beside 168 swaps, no lone statement and no first query of a block was denied.
- `drivers-of-users.py`: the cursors of asyncpg, psycopg and psycopg2 gave the right rows.
- `overruled-commits.py`: ten changes of roles and owners beside a large commit left nothing half done. All returned after that commit, so some may have missed the race.
- `catalog-growth.py`, on one node: unequal lists of privileges, long defaults and distinct names of columns reached their limits, and the node restarted. So it did after `full-catalog-in-use.py`.
- `history/lost-identities.py`: one, two and three nodes started without `identity`, and kept their rows.

## Leads left

- Beside a swap, the owner still gets `42501` for the second query of a string, even after `SELECT 1`, and for a `FETCH`. The manual says so, but clients do not retry that code.
- `--create-cluster` did not refuse a stranger's folder that had a file named `lock`. A folder `warm-up` in it was deleted, which the code does before any check.
- A portal has the rights of its Bind's role, but `current_user` gives the later one.
- Read but not run: N65, N146 and N165. Not tried: full catalogs on three nodes, under pins or in backups.
