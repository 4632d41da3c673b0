package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.plan.ViewError;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes that wait for a held join in one shard. They are added up for each row, so rows that
 * have made the join fail never reach it if they are deleted meanwhile. A side that the join shares
 * with an aggregate cannot wait here.
 *
 * <p>A key is the side, counted from 1, and the row. The key {@link #HEADER} exists while any other
 * may, and has the last key that was taken.
 */
final class HeldChanges {
  private static final byte[] HEADER = {0};
  private static final int PAGE_ROWS = 1024;

  private final OperatorNode.Joining join;
  private final TableId table;
  private final ShardWriter state;

  HeldChanges(OperatorNode.Joining join, ShardWriter state) {
    this.join = join;
    this.state = state;
    table = ViewGraph.queueTable(join.backlog());
  }

  boolean exist() {
    return lastTaken() != null;
  }

  private byte @Nullable [] lastTaken() {
    BytesVector key = new BytesVector();
    key.add(HEADER);
    BytesVector value = new BytesVector();
    state.get(table, key, value);
    return value.isNull(0) ? null : value.bytes(0);
  }

  /**
   * Adds an epoch's changes, and returns those for the join: the shared side's, and about so many
   * bytes more.
   */
  List<Records> exchange(
      List<Records> inputs, long bytes, long nowMicros, Consumer<ViewError> errors) {
    byte[] after = lastTaken();
    boolean existed = after != null;
    List<Records> due = new ArrayList<>();
    for (int side = 0; side < inputs.size(); side++) {
      due.add(side == join.sharedSide() ? inputs.get(side) : new Records());
      if (side != join.sharedSide() && inputs.get(side).size() > 0) {
        add(side, inputs.get(side));
        after = after == null ? HEADER : after;
      }
    }
    for (long left = bytes; after != null && left > 0; ) {
      Records page = new Records();
      boolean more = state.scanPage(table, KeyRange.ALL, after, PAGE_ROWS, page.keys, page.values);
      left -= page.bytes();
      // Rows may have come behind the last one that was taken.
      after =
          more ? page.keys.bytes(page.size() - 1) : Arrays.equals(after, HEADER) ? null : HEADER;
      take(page, due);
    }
    Records header = new Records();
    header.keys.add(HEADER);
    if (after == null) {
      header.values.addNull();
    } else {
      header.values.add(after);
    }
    state.put(table, header.keys, header.values);
    new Lag(ViewGraph.queueLagTable(join.backlog()), errors)
        .note(existed, after != null, nowMicros, state);
    return due;
  }

  private void add(int side, Records changes) {
    CountedRows sums = new CountedRows(List.of(), List.of());
    sums.sum(changes.keys, changes.values);
    BytesVector mark = new BytesVector();
    mark.add(new byte[] {(byte) (side + 1)});
    BytesVector rows = sums.summedRows();
    Records held = new Records();
    for (int row = 0; row < rows.size; row++) {
      Words.appendJoined(held.keys, mark, 0, rows.data, rows.starts[row], rows.lengths[row]);
    }
    BytesVector before = new BytesVector();
    state.get(table, held.keys, before);
    for (int row = 0; row < rows.size; row++) {
      Counts.append(
          held.values,
          Math.addExact(Counts.read(before, row), Counts.read(sums.summedCounts(), row)));
    }
    state.put(table, held.keys, held.values);
  }

  private void take(Records page, List<Records> due) {
    BytesVector keys = page.keys;
    for (int row = 0; row < page.size(); row++) {
      Records side = due.get(keys.data[keys.starts[row]] - 1);
      side.keys.add(keys.data, keys.starts[row] + 1, keys.lengths[row] - 1);
      side.values.addFrom(page.values, row);
      page.values.setNull(row);
    }
    state.put(table, keys, page.values);
  }
}
