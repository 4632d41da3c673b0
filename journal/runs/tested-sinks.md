# Sinks, names and dbt, after the fixes of 0.7.0

The tester of sinks ran these on commit 75cfdbc5e, with one broker, on a busy machine. The scripts are in `testing/known-bugs/hunts/sinks`.

## What broke

All four come from handing a topic over to a sink without a snapshot. Each script passes with `CONTROL=1`. The causes were found by reading.

| Bug | What happens | Cause |
| --- | --- | --- |
| N220 | The transaction also changes the view's rows, by a replacement or by a widening that brings skipped rows back. Those are never sent, and the sink is `running`. | `SinkHandovers.succeededBy` goes by the topic alone. Nothing compares the two sinks' inputs at the cut. |
| N221 | The new sink has another `key`, or a widened key in Avro. Its deletes miss the old records. | Nothing compares their keys either. |
| N222 | A view that fails for an overflow cannot be widened under its sink. The error advises a `PAUSE`, after which the handover is refused too. | `SinkDrops.objection` and `SinkHandovers.obstacle` |
| N223 | A restored successor's `RESUME` takes its predecessor's records for another writer's. | `doubtAboutEnd` knows only the sink's own slices. |

## What held

- **Faults.** One run had nine kills and freezes of nodes and freezes of the broker, 16 folds and 103 handovers under load. The `upsert`, `debezium` and `append` topics added up, and each `before` was right. An earlier run showed nothing, since its broker ended at a SIGHUP from outside.
- **Handovers** with writes, `TRUNCATE` or a large write in the transaction, with another `parallelism`, two sinks of a topic, mistyped brokers, a stopped source and a trimmed topic.
- **A folded backlog** through two replacements and a `TRUNCATE`.
- **Sinks of 0.6.0** through the upgrade, four restores and two restarts, but for N223.
- **Keys.** Of 14 queries, none with a shared key was accepted. `GROUP BY p, p::int` and `GROUP BY f, f * 2` are refused needlessly for the first column alone.
- **Names.** 20 views equalled their copies from `SHOW CREATE` through ten renames, moves and added columns. The upgrade marked the two misread views, and their replacement lifted the marks.
- **dbt** removed options, widened and added columns, moved a sink to a new topic, and kept protected totals through a full refresh.

## Leads

- Several brokers (N121), full disks (R87), and a copy beside its running original (N40) were not tried. Nor were `pg_dump` itself, and dbt on an upgraded cluster.
- Restore a backup that was taken in the middle of a handover.
- A new leader has no reports at first, so `SinkDrops.owes` may take a waiting sink's backlog for empty.
- dbt cannot widen a column that a sink has. It fails, and changes nothing.
- Events that 0.6.0 rejected for `public."shop.items"` keep the name `shop.items`, which another source can now have.
