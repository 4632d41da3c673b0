package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.PartitionedChanges;
import io.tidemark.plan.Rel;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * All rows of a top-N whose input has a unique key, under their partition and that key. A row that
 * changes its place then stays where it is stored, which costs far less than moving it.
 *
 * <p>In a burst a key's new row may come before its old one goes. A row that finds its key taken
 * lies under that key followed by the row and the number of its copy.
 */
public final class Reserve implements Losers {
  private static final int PAGE_ROWS = 1024;

  private final TableId table;
  private final KeyCodec keyCodec;
  private final RowFormat format;
  private final KeyTable distinctKeys = new KeyTable();
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();
  private int[] keyNumbers = {};
  private int[] survivors = {};
  private long[] weights = {};
  private int survivorCount;

  /** Creates a reserve in this ordered table. */
  public Reserve(Rel.TopN topN, List<Integer> uniqueKey, TableId table) {
    this.table = table;
    format = RowFormat.ordered(topN.input().types(), TopNOperator.totalOrder(topN));
    keyCodec =
        KeyCodec.of(
            topN.input().types(),
            Stream.concat(topN.partition().stream(), uniqueKey.stream()).distinct().toList());
  }

  @Override
  public void apply(PartitionedChanges changes, ShardWriter state) {
    findSurvivors(changes);
    keys.clear();
    keyCodec.encode(
        format.decodeWhole(changes.rows(), survivors, survivorCount), null, survivorCount, keys);
    keyNumbers = Scratch.atLeast(keyNumbers, keys.size);
    distinctKeys.clear();
    distinctKeys.intern(keys, keyNumbers);
    values.clear();
    state.get(table, distinctKeys.keys(), values);
    for (int sign : new int[] {-1, 1}) {
      for (int i = 0; i < survivorCount; i++) {
        for (long copy = 0; copy < sign * weights[i]; copy++) {
          change(keyNumbers[i], changes, survivors[i], sign > 0, state);
        }
      }
    }
    state.put(table, distinctKeys.keys(), values);
  }

  /** Adds or removes one copy of a row, under its key if it can. */
  private void change(
      int key, PartitionedChanges changes, int change, boolean adds, ShardWriter state) {
    byte[] data = changes.data();
    int start = changes.start(change);
    int end = start + changes.length(change);
    int from = values.starts[key];
    if (adds && values.isNull(key)) {
      values.nulls[key] = false;
      values.set(key, data, start, end - start);
    } else if (!adds
        && !values.isNull(key)
        && Arrays.equals(values.data, from, from + values.lengths[key], data, start, end)) {
      values.setNull(key);
    } else {
      changeBeside(
          distinctKeys.keys().bytes(key), Arrays.copyOfRange(data, start, end), adds, state);
    }
  }

  private void changeBeside(byte[] key, byte[] row, boolean adds, ShardWriter state) {
    BytesVector value = new BytesVector();
    int copies = -1;
    do {
      value.clear();
      state.get(table, keyBeside(key, row, ++copies), value);
    } while (!value.isNull(0));
    if (adds) {
      value.clear();
      value.add(row);
      state.put(table, keyBeside(key, row, copies), value);
    } else if (copies > 0) {
      state.put(table, keyBeside(key, row, copies - 1), value);
    }
  }

  private static BytesVector keyBeside(byte[] key, byte[] row, int copy) {
    BytesVector whole = new BytesVector();
    whole.add(
        ByteBuffer.allocate(key.length + row.length + Integer.BYTES)
            .put(key)
            .put(row)
            .putInt(copy)
            .array());
    return whole;
  }

  /** Lists one change for each row whose changes do not cancel, with their sum. */
  private void findSurvivors(PartitionedChanges changes) {
    keyNumbers = Scratch.atLeast(keyNumbers, changes.size());
    survivors = Scratch.atLeast(survivors, changes.size());
    weights = Scratch.atLeast(weights, changes.size());
    Arrays.fill(weights, 0, changes.size(), 0);
    distinctKeys.clear();
    distinctKeys.intern(changes.rows(), keyNumbers);
    for (int change = 0; change < changes.size(); change++) {
      survivors[keyNumbers[change]] = change;
      weights[keyNumbers[change]] += changes.weight(change);
    }
    survivorCount = 0;
    for (int row = 0; row < distinctKeys.size(); row++) {
      survivors[survivorCount] = survivors[row];
      weights[survivorCount] = weights[row];
      survivorCount += weights[row] == 0 ? 0 : 1;
    }
  }

  @Override
  public void forEach(byte[] partition, ShardWriter state, Visitor visitor) {
    byte[] after = null;
    do {
      boolean more =
          state.scanPage(table, KeyRange.prefixed(partition), after, PAGE_ROWS, keys, values);
      for (int row = 0; row < keys.size; row++) {
        visitor.accept(values.data, values.starts[row], values.lengths[row]);
      }
      after = more ? keys.bytes(keys.size - 1) : null;
    } while (after != null);
  }
}
