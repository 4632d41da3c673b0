package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.upstream.TableChanges;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies {@link TableChanges} to a source's table. Each stored row ends with the order of its last
 * event. So a truncation can sweep out the older rows bit by bit while newer ones come, and after a
 * new snapshot views hear only of the rows that differ.
 */
public final class FollowingRunner implements NodeRunner {
  private static final VarHandle ORDERS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int PAGE_ROWS = 256;
  private static final int NONE = -1;

  private final OperatorNode.Following node;
  private final List<SqlType> types;
  private final RowReader reader;
  private final TurnBudget budget;
  private final Lag lag;
  private final CountedRows input;
  private final CountedRows truncations;
  private final RowFormat format;
  private final KeyTable distinctKeys = new KeyTable();
  private final BytesVector before = new BytesVector();
  private final BytesVector after = new BytesVector();
  private int[] keyOfRow = {};
  private int[] lastOfKey = {};

  public FollowingRunner(
      OperatorNode.Following node, Relation table, RowReader reader, TurnBudget budget, Lag lag) {
    this.node = node;
    this.reader = reader;
    this.budget = budget;
    this.lag = lag;
    types = table.types();
    input = new CountedRows(node.input().types(), node.input().key());
    truncations = new CountedRows(node.truncations().types(), node.truncations().key());
    format = RowFormat.of(table, types, node.input().placement().shardColumns());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    Records changes = inputs.getFirst();
    if (changes.size() > 0) {
      apply(input.decode(changes.keys, changes.values), turn.state(), activeRoutes);
    }
    sweep(inputs.getLast(), turn, activeRoutes);
  }

  private void apply(Batch events, ShardWriter state, ActiveRoutes activeRoutes) {
    keyOfRow = Scratch.atLeast(keyOfRow, events.size());
    distinctKeys.clear();
    distinctKeys.intern(format.encodeKeys(events.columns(), null, events.size()), keyOfRow);
    BytesVector keys = distinctKeys.keys();
    long[] orders = numbers(events, TableChanges.ORDER);
    lastOfKey = Scratch.atLeast(lastOfKey, keys.size);
    Arrays.fill(lastOfKey, 0, keys.size, NONE);
    for (int row = 0; row < events.size(); row++) {
      int last = lastOfKey[keyOfRow[row]];
      if (last == NONE || orders[row] > orders[last]) {
        lastOfKey[keyOfRow[row]] = row;
      }
    }
    boolean leavesOut = leavesValuesOut(events);
    before.clear();
    if (leavesOut || activeRoutes.isListening()) {
      state.get(node.table(), keys, before);
    }
    BytesVector rests =
        leavesOut
            ? format.encodeRests(completed(events, keys), null, keys.size)
            : format.encodeRests(events.columns(), lastOfKey, keys.size);
    long[] deletes = numbers(events, TableChanges.DELETES);
    after.clear();
    for (int key = 0; key < keys.size; key++) {
      if (deletes[lastOfKey[key]] != 0) {
        after.addNull();
      } else {
        after.reserveBytes(rests.lengths[key] + Long.BYTES);
        int length = after.append(0, rests.data, rests.starts[key], rests.lengths[key]);
        ORDERS.set(after.data, after.used + length, orders[lastOfKey[key]]);
        after.addWritten(length + Long.BYTES);
      }
    }
    state.put(node.table(), keys, after);
    if (activeRoutes.isListening()) {
      eraseOrders(before);
      eraseOrders(after);
      new ValueChanges(keys, before, after).publish(reader, activeRoutes);
    }
  }

  private boolean leavesValuesOut(Batch events) {
    Vector leftOut = events.column(types.size() + TableChanges.LEFT_OUT);
    for (int row = 0; row < events.size(); row++) {
      if (!leftOut.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  /** Returns each key's last row, in which a value that was left out is the latest one before. */
  private Vector[] completed(Batch events, BytesVector keys) {
    BytesVector leftOut = (BytesVector) events.column(types.size() + TableChanges.LEFT_OUT);
    long[] orders = numbers(events, TableChanges.ORDER);
    Map<Integer, List<Integer>> rowsByKey = new HashMap<>();
    BitSet[] lacking = new BitSet[events.size()];
    for (int row = 0; row < events.size(); row++) {
      lacking[row] = leftOut.isNull(row) ? new BitSet(0) : BitSet.valueOf(leftOut.bytes(row));
      rowsByKey.computeIfAbsent(keyOfRow[row], _ -> new ArrayList<>()).add(row);
    }
    Vector[] stored = format.decodeToEnds(keys, before, null, keys.size);
    Vector[] whole = Batch.vectorsOf(types);
    for (int key = 0; key < keys.size; key++) {
      List<Integer> rows = rowsByKey.getOrDefault(key, new ArrayList<>());
      rows.sort(Comparator.comparingLong(row -> -orders[row]));
      for (int column = 0; column < whole.length; column++) {
        int giver = 0;
        while (giver < rows.size() && lacking[rows.get(giver)].get(column)) {
          giver++;
        }
        if (giver < rows.size()) {
          whole[column].addFrom(events.column(column), rows.get(giver));
        } else {
          whole[column].addFrom(stored[column], key);
        }
      }
    }
    return whole;
  }

  /**
   * Notes truncations, and deletes what they cover once all events before them are in. The note has
   * the greatest order, and the key to go on after.
   */
  private void sweep(Records arrived, Turn turn, ActiveRoutes activeRoutes) {
    ShardWriter state = turn.state();
    Records note = new Records();
    note.keys.addWritten(0);
    state.get(node.sweep(), note.keys, note.values);
    boolean wasSweeping = !note.values.isNull(0);
    if (!wasSweeping && arrived.size() == 0) {
      return;
    }
    long floor = wasSweeping ? ByteBuffer.wrap(note.values.bytes(0)).getLong() : 0;
    byte[] lastKey = {};
    if (arrived.size() == 0) {
      lastKey = Arrays.copyOfRange(note.values.bytes(0), Long.BYTES, note.values.lengths[0]);
    }
    Batch orders = truncations.decode(arrived.keys, arrived.values);
    for (int row = 0; row < orders.size(); row++) {
      floor = Math.max(floor, ((LongVector) orders.column(0)).values[row]);
    }
    boolean isLeft = true;
    budget.beginTurn();
    while (isLeft && turn.isLast() && budget.isLeft()) {
      Records page = new Records();
      byte[] start = lastKey.length == 0 ? null : lastKey;
      isLeft = state.scanPage(node.table(), KeyRange.ALL, start, PAGE_ROWS, page.keys, page.values);
      lastKey = isLeft ? page.keys.bytes(page.size() - 1) : lastKey;
      deleteOlder(page, floor, state, activeRoutes);
      budget.pay(TurnBudget.bytesOf(page.values));
    }
    note.values.clear();
    if (isLeft) {
      note.values.add(
          ByteBuffer.allocate(Long.BYTES + lastKey.length).putLong(floor).put(lastKey).array());
    } else {
      note.values.addNull();
    }
    state.put(node.sweep(), note.keys, note.values);
    lag.note(isLeft, turn.timeMicros(), state);
  }

  private void deleteOlder(Records page, long floor, ShardWriter state, ActiveRoutes activeRoutes) {
    ValueChanges gone = new ValueChanges(new BytesVector(), new BytesVector(), new BytesVector());
    for (int row = 0; row < page.size(); row++) {
      if ((long) ORDERS.get(page.values.data, orderAt(page.values, row)) < floor) {
        gone.keys().addFrom(page.keys, row);
        gone.before().addFrom(page.values, row);
        gone.after().addNull();
      }
    }
    gone.apply(state, node.table(), reader, activeRoutes);
  }

  private static void eraseOrders(BytesVector values) {
    for (int row = 0; row < values.size; row++) {
      if (!values.isNull(row)) {
        ORDERS.set(values.data, orderAt(values, row), 0L);
      }
    }
  }

  private static int orderAt(BytesVector values, int row) {
    return values.starts[row] + values.lengths[row] - Long.BYTES;
  }

  private long[] numbers(Batch events, int position) {
    return ((LongVector) events.column(types.size() + position)).values;
  }
}
