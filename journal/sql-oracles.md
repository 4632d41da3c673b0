# SQL oracles

**Problem.** The planner's tests compare plans with PostgreSQL through an interpreter. They never reach the operators, the store, backfills
or recovery, so a wrong answer from any of those would pass.

**Today.** Random views and the sqllogictest suites run over the wire on three real nodes with 16 shards, beside PostgreSQL 15, and every
answer is compared. The tests are in the package `sql` of the system tests.

## Random views

Each seed makes 25 views in 16 steps of random writes, and compares every view after every step. One
node is killed among the statements, and it or all nodes restart later. The queries come from the
planner's generator, with more aggregates, rankings and join conditions. PostgreSQL holds them as
materialized views, refreshed in order, so that a view on a view costs it one level only.

| Run | Views | On views | Comparisons (with rows) | Kills of one / all nodes | Refused | Different |
| --- | --- | --- | --- | --- | --- | --- |
| Tables only, seeds 2 to 401 (the test as in `e00de4a`) | 9,997 | 5,389 | 147,952 (69,401) | 400 / 140 | 3, too complex | 0 |
| With a Kafka source, 90 seeds (`143e5ce`) | 2,250 | 798 | 33,300 (17,829) | 90 / 35 | 0 | 0 |
| After the operators [stored fewer bytes](fewer-stored-bytes.md), seeds 1000 to 1399 (`66a1fa1`) | 10,048 | 3,667 | 148,454 (75,764) | 402 / 132 | 2, too complex | 0 |
| After scans of aggregates changed, seeds 2000 to 2019 (`5c2c7ee`) | 500 | 181 | 7,400 (3,845) | 20 / 8 | 0 | 0 |

Seeds 1088 and 1260 count twice. Each stopped when a restarting node found its port in use, on a machine that gives outgoing connections
ports from the tests' range. They passed with that range reserved. In the last two rows the nodes ran without the optimising compiler, to save CPU time.

These tables are too small for chunks and side tables. The `dataflow` module's test of the same name reaches those, against a naive
evaluation. It passed 3,000 seeds at `5c2c7ee`.

The first version had no source, and so never ran the operators for input that does not retract.
A planted bug, a join that counts two equal new rows as one match, fails the first seed.

The first run of all ran three 1 GB nodes out of heap with ten views, until operators were made only
when rows reach them. A seed took 20 to 45 s on a machine with a load of 80 to 250 on 32 cores. The
build runs one, which took 69 s with its start on two cores of that machine, at a load of 50 to 85.

## sqllogictest

The files hold SQLite's answers, and round or hash them. So each case also runs on PostgreSQL, and
types and text must match that too. Cases marked as not for PostgreSQL are left out.

| Suite | Cases | Pass | Differ from the file as PostgreSQL does | Refused | Wrong |
| --- | --- | --- | --- | --- | --- |
| `select1` to `select3` | 5,413 | 5,413 | 0 | 0 | 0 |
| `random/aggregates`, 12 of 130 files | 109,249 | 109,249 | 0 | 0 | 0 |
| `random/expr`, 12 of 120 | 120,144 | 120,122 | 22 | 0 | 0 |
| `random/groupby`, 12 of 14 | 107,051 | 107,051 | 0 | 0 | 0 |
| `random/select`, 12 of 127 | 109,148 | 109,148 | 0 | 0 | 0 |

That is `-DrandomFiles=12`, with the same counts again at `66a1fa1`. At `5c2c7ee`, two files of each suite and all of `select1` to `select3`
gave no wrong answer or refusal in 80,038 cases. The build runs the first 1,000 cases of one file of each suite.

## What was found

| Defect | Found by | Now |
| --- | --- | --- |
| `a / 0 = NULL` failed, in 5 of 228,000 cases. PostgreSQL never computes it | sqllogictest | A strict call with a NULL literal folds to NULL, and a false condition replaces the others |
| A correlated subquery gave `1 mon` the answer of `30 days`, and `1.00` that of `1.0` | Known | It gets such values as text, unless it only compares them, which keeps the usual joins as they were |
| A correlated subquery divided by zero for keys that no outer row has | Known | One that divides by a column joins the outer keys first |
| `round` and `trunc` stopped at 2,000 digits | 158,000 random calls on boundary values | PostgreSQL's limits |

Other errors for rows that nobody asks for remain, and [the SQL reference](../docs/sql.md) lists them. Joining the
outer keys first for every subquery would compute the outer query twice, and any `+` can overflow.

We expected views to show a deleted row's form of a key, such as `1.0` when only `1.000` is left. They
do not. The random views ignore trailing zeros, so `TypedViewsTest` checks exact text for 13 types.

## The longest run

This run was made at commit 66a1fa1.

| check | size | result |
| --- | --- | --- |
| `RandomViewsTest`, `-DfirstSeed=1000 -Dseeds=400` | 10,000 random views, compared after every step of random writes, kills and restarts | None differed. Two were refused as too complex. |
| `SqlLogicTest`, `-DrandomFiles=12` | sqllogictest's `select1` to `select3`, 5,413 cases | All pass. |
| The same run | 12 files of each of its four random suites, 445,592 cases | 99.995% pass. The other 22 differ from the file as PostgreSQL does. |
