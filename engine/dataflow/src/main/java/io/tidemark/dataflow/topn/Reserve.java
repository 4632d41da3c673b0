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
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * All rows of a top-N whose input has a unique key, under their partition and that key. A row that
 * changes its place then stays where it is stored, which costs far less than moving it.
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
    values.reset(distinctKeys.size());
    Arrays.fill(values.nulls, 0, values.size, true);
    values.hasNulls = true;
    for (int i = 0; i < survivorCount; i++) {
      if (weights[i] > 0) {
        values.nulls[keyNumbers[i]] = false;
        values.set(
            keyNumbers[i],
            changes.data(),
            changes.start(survivors[i]),
            changes.length(survivors[i]));
      }
    }
    state.put(table, distinctKeys.keys(), values);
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
      keys.clear();
      values.clear();
      int count = state.scan(table, KeyRange.prefixed(partition), after, PAGE_ROWS, keys, values);
      for (int row = 0; row < count; row++) {
        visitor.accept(values.data, values.starts[row], values.lengths[row]);
      }
      after = count == PAGE_ROWS ? keys.bytes(PAGE_ROWS - 1) : null;
    } while (after != null);
  }
}
