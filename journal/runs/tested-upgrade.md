# A test of what earlier releases stored

A model that had written none of it tested [the marks](../marking-by-definition.md), the restructured catalog and progress record, and [the ties of `row_number`](../bugs/R28-subquery-changes-ties.md).
It ran real nodes of all five releases, and a real broker. No confirmed data was lost.

## What broke

| Find | How it showed | What became of it |
| --- | --- | --- |
| A sink of 0.4.0 lost its mark (R18) if its view was being replaced at the upgrade. | The mark was gone once the backfill had ended, and the sink sent on. | The next version is judged as the running one is. `UpgradeTest` |
| Ties of `row_number` went by the select list's order among computed columns, such as `a + 1` and `-b` (R28). | Random queries differed from the same ones with a running `count(*)`. | They go by the subquery's order. Then 0 of 1,423 differed. `row-number-ties.case` |
| The page on ties promised that every window keeps its input's order. A ranking by itself does so only if that continues its own. | The same comparison, over another ranking | The page says so. The behaviour is unchanged. |
| The list of marks had views that moved to another source. None is ever marked, and none needs to be: a move keeps no operator. | A moved view of 0.5.0 had no mark. | The rule and its row are deleted. |
| That list seemed to cover all known bugs, but the releases' notes name faults that get no mark. | By reading | It points to them. |

## The manual alone

[Getting started](../../docs/getting-started.md) worked as written, with other ports and less memory. So did [both kinds of backup](../../docs/backup.md), to a folder, and their restores.
[The upgrade](../../docs/upgrading.md) from 0.5.0 worked, and so did the way back. `cluster restart` refused it before it stopped a node, and 0.5.0 refused the upgraded folder without harming it. No page needed mending.

## What held

Each release was given all that it accepts of this: the main job with its dashboards, fraud rules and back office, a paused source, a stopped one, rejected events, failing and skipped rows, a suspended view,
running and paused sinks, a widened and an added column, a pin, users and grants, and twelve odd names such as `"public.x"`, `"."` and `"information_schema.z"`. It was killed, and so was the first start of this release.
Then all relations and the system tables were compared with what the old release had answered. After more events and DDL, each view was compared with a new one of the same text, and each sink's topic with its relation.

| Stored by | Folder and pin | Views afterwards | Sinks | Single copy | Continuous backup |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | Equal | 33 of 33 | | Equal | |
| 0.2.0 | Equal | 33 of 33 | | Equal | |
| 0.3.0, then 0.5.0 | Equal | 32 of 32 | | Equal | Equal |
| 0.4.0 | Equal | 38 of 38 | 5 of 5 | Equal | Equal |
| 0.5.0, three nodes | Equal | 38 of 38 | 5 of 5 | Equal | Equal |

That leaves out the marked relations under the pin, a column that `tidemark.failures` has gained since 0.2.0, and `EMIT ON WINDOW CLOSE`, which 0.4.0 did not show in `pg_matviews`.

- From 0.5.0, nothing of the main job, the dashboards or the fraud rules was marked, in the folder or in either backup. The back office's upsert source was, for its two partitions.
- An upgrade from 0.4.0 in the midst of a large write and a replacement, with the broker frozen, finished both with the right rows.
- Of 150 random rankings that 0.5.0 stored, 82 were marked. Each of the others equalled its query, and each marked one did after its repair. None with a unique `ORDER BY` was marked.
- 160 random rankings over events, with NULLs and equal numbers that are written differently, all equalled their queries.

## The reproductions of upgrades

Nine of the ten hold. `upgraded-view-takes-back-failed-rows` meets a right `55000`, as it did before, and `tidemark.skipped_rows` still lists the rows of its marked views. `DefectsTest` asserts such marks.

## Not tried

- A kill between two of the migration's own log records. The kills came during the election or the first generation, so this was only read.
- Marks on real Avro, Protobuf or Debezium topics, backups in S3, logins with passwords after an upgrade, and a folder straight from 0.3.0 other than in the reproductions.
- Folders of twin clusters (L21), beyond `upgraded-clusters-still-mix`.
- The former expected failures of K52, R35, R108, R34, R33 and R18 as scripts. Their rules were read against the rows.
