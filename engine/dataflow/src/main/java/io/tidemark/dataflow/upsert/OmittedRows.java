package io.tidemark.dataflow.upsert;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.runner.ActiveRoutes;
import io.tidemark.dataflow.runner.NodeRunner.Turn;
import io.tidemark.dataflow.runner.ValueChanges;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;

/**
 * Withholds the rows of an upsert source that a later snapshot of their table lacks, since Debezium
 * sends no delete from before a snapshot. It cannot remove them: the snapshot may have a filter, or
 * its row may lie unread in another partition. See journal/rows-that-a-snapshot-lacks.md.
 */
final class OmittedRows {
  private static final int PAGE_ROWS = 256;
  private static final String REASON =
      "Debezium's last snapshot lacks the row, so it may have been deleted unseen: if it has, send its key a tombstone, or create the source again with a start_at just before that snapshot. If the snapshot had a filter or was of another database, take an incremental one of the row's whole table";

  private final OperatorNode.Upserting node;
  private final int width;
  private final RowFormat format;
  private final CountedRows endRows;
  private final PartialUpdates updates;
  private final RowReader reader;
  private final TurnBudget budget;
  private final Lag lag;

  OmittedRows(
      OperatorNode.Upserting node,
      Relation.Source source,
      PartialUpdates updates,
      RowReader reader,
      TurnBudget budget,
      Lag lag) {
    this.node = node;
    this.updates = updates;
    this.reader = reader;
    this.budget = budget;
    this.lag = lag;
    width = source.columns().size();
    format = UpsertRunner.formatOf(node, source);
    NodeInput ends = requireNonNull(node.snapshotEnds());
    endRows = new CountedRows(ends.types(), ends.key());
  }

  /** Ends a turn. It notes the ends that have come, and checks rows once all events are in. */
  void sweep(Records arrived, SnapshotEnds ends, Turn turn, ActiveRoutes activeRoutes) {
    if (arrived.size() > 0) {
      Batch rows = endRows.decode(arrived.keys, arrived.values);
      for (int row = 0; row < rows.size(); row++) {
        ends.add(
            ((LongVector) rows.column(0)).values[row], ((BytesVector) rows.column(1)).bytes(row));
      }
    }
    if (ends.sweptKey != null) {
      ShardWriter state = turn.state();
      budget.beginTurn();
      while (ends.sweptKey != null && turn.isLast() && budget.isLeft()) {
        Records page = new Records();
        byte[] after = ends.sweptKey.length == 0 ? null : ends.sweptKey;
        boolean isLeft =
            state.scanPage(node.table(), KeyRange.ALL, after, PAGE_ROWS, page.keys, page.values);
        ends.sweptKey = isLeft ? page.keys.bytes(page.size() - 1) : null;
        check(page.keys, ends, state, activeRoutes);
        budget.pay(TurnBudget.bytesOf(page.values));
      }
      lag.note(ends.sweptKey != null, turn.timeMicros(), state);
    }
    ends.save();
  }

  /** Checks some keys, such as those whose records come after the sweep has passed. */
  void check(BytesVector keys, SnapshotEnds ends, ShardWriter state, ActiveRoutes activeRoutes) {
    if (keys.size == 0) {
      return;
    }
    BytesVector rows = new BytesVector();
    BytesVector tombstones = new BytesVector();
    state.get(node.table(), keys, rows);
    state.get(node.tombstones(), keys, tombstones);
    StoredUpserts stored = new StoredUpserts(format, width, keys, rows, tombstones);
    ValueChanges changes =
        new ValueChanges(new BytesVector(), new BytesVector(), new BytesVector());
    for (int key = 0; key < keys.size; key++) {
      if (stored.hasRow(key) && isOmitted(stored, key, ends)) {
        changes.keys().addFrom(keys, key);
        changes.before().addFrom(rows, key);
        changes.after().add(updates.withheld(stored, key, REASON));
      }
    }
    changes.apply(state, node.table(), reader, activeRoutes);
  }

  private static boolean isOmitted(StoredUpserts stored, int key, SnapshotEnds ends) {
    long millis = stored.millis(key);
    RecordNote note = ends.mayFollow(millis) ? RecordNote.of(stored.notes, key) : null;
    ChangePosition last = note == null ? null : note.position();
    if (last == null || ends.of(last.table()).filter(end -> end.omits(millis, last)).isEmpty()) {
      return false;
    }
    Flaw flaw = stored.flaw(key);
    return flaw == null || flaw.exists();
  }
}
