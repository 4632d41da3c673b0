# Testing the tools of teams

A model that had not written them tested cursors, `RETURNING`, `CREATE TABLE AS`, `COMMENT`, advisory locks, `PREPARE`, row lookups in subqueries, subqueries in outer joins, sinks' keys, dumps and the dbt adapter. It used three nodes on one machine, with PostgreSQL 15 as the judge.

## What broke

| Find | How it showed | Now |
| --- | --- | --- |
| Two holders of a lock, through a paused gateway | 60 sessions counted under 20 locks while each node was paused for 15 s. Among 12,094 rows, one was written at second 4 and landed at 19, after a rival had counted at 16. The waking gateway had repeated the write before it ended the session. | [Fenced](../advisory-locks.md). `OwnLocksTest` |
| Two holders, through a client that leaves during `COMMIT` | The next holder counted 0 rows, and later 1,500,000, under one lock. | The key is kept until the outcome is known. `AdvisoryLocksTest` |
| A dumped view gave other rows | After `ADD COLUMN a` to `u`, `EXISTS (SELECT FROM u WHERE x = a)` read `u.a` in PostgreSQL, and `TABLE u` had another column. `SHOW CREATE` did the same. | A relation is cut to the columns that the view saw whenever the text could reach another. `DumpAndForeignTablesTest` |
| A dump did not load | A `WITH` query anywhere in a view kept its namesake from being qualified, and `schema.table.column` did not survive a rename. | The same test |
| dbt discarded a protected model's totals | `--full-refresh` rebuilt a staging view with its dependents, and then called the one with `full_refresh: false` unchanged. A seed's refresh dropped it. | The protection extends to all that the model reads. `DbtTest` |
| `PREPARE p (numeric(4, 1))` rounded its argument | PostgreSQL ignores modifiers there. | A case |
| A dump loses a definition's time zone | A constant written in Tokyo was nine hours later in the copy. | [The text brings its zone along](../whole-copies.md#dumps). |

With the fix, the same load through pauses of 15, 33 and 33 s wrote 19,036 rows and none twice. A longer lease alone would not have ended the first find, since a repeated write gets a new deadline. The price of the fix is that a dead gateway's locks, and the first locks of a cluster, take 28 s instead of 12.

Small differences that stay: `EXECUTE` reads a number as written, so `1.6` is no integer and `007` stays that as text. It follows a change of `*`, where PostgreSQL gives `0A000`. `CREATE TABLE AS … WITH NO DATA` has the tag `CREATE TABLE`.

## What held

- Some 240 queries with `(a, b) [NOT] IN` or a subquery in an outer join's `ON`, with NULLs and empty inputs, gave PostgreSQL's rows or `0A000`.
- 8,701 keys that had duplicates in random materialized views, of up to three levels of unions, grouping sets, joins of all kinds and `DISTINCT ON`, were all refused.
- After 150 random transactions, the topics of sinks over `FULL JOIN`, `ASOF`, `CUBE` and a tagged union equalled their views, NULL keys included. A source that reads such a topic back rejects the NULL keys.
- dbt was killed while it replaced a view over 6,000,000 events. The old totals stayed, and the next run waited for the replacement and ended with the right new ones.
- Through four pauses and a kill, `UPDATE`, upserts and `DELETE` with `RETURNING` returned 1,091 rows, each once and each committed. A cursor `WITH HOLD` gave its 300,000 rows, half of which were deleted meanwhile.
- One team's user got no row of another's through views, functions, `PREPARE`, cursors, `RETURNING`, errors or any system table. After a `REVOKE`, open cursors, prepared statements, pins, subscriptions and `SUBSCRIBE … AFTER` gave `42501`, also through the user's own views. No subscriber saw a row that was committed together with the `REVOKE`.
- As in PostgreSQL, everybody can read comments. And a new grant on a table opens it at an earlier pin, with rows that have been deleted since.

## A quicker `wait_for_offset`

A trial had the gateway ask the leader for a round of the source's monitor at once, at most every 50 ms, and for the epoch after it. On one node of a busy machine, old and new took three turns of 15 calls. The medians for an event that was already visible were 126 to 136 ms and 61 to 66 ms, and for a new event 148 to 158 ms and 116 to 136 ms. It is not in the product yet: its message changes the schedule of every simulation that waits for an offset, and only two of those were run.

## Not tried

Sinks over `HOP`, cuts of the network, a change of the set of coordinators, serving nodes, backups, upgrades, small nodes and full disks.
