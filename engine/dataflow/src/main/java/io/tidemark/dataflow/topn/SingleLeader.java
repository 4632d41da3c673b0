package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.exchange.PartitionedChanges;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first row of each partition of an input that only appends, as deduplication and {@code
 * DISTINCT ON} do. It stores the lists of a {@link ListedTopN}, but makes no object for a row.
 */
public final class SingleLeader {
  /** The header of a list that is cut and has no spare places. */
  private static final int CUT = 1;

  private final TableId table;
  private final boolean emitsPlace;
  private final SortedFormat format;
  private final PartitionedChanges changes;
  private final BytesVector lists = new BytesVector();
  private final Records changed = new Records();
  private final BytesVector emitted = new BytesVector();
  private int[] rows = {};
  private long[] weights = {};

  public SingleLeader(Rel.TopN topN, TableId table) {
    this.table = table;
    emitsPlace = topN.emitsPlace();
    format = new SortedFormat(topN);
    changes = new PartitionedChanges(topN.input().types(), topN.partition());
  }

  public static boolean suits(Rel.TopN topN) {
    return TopNOperator.lastPlace(topN) == 1;
  }

  /** As {@link ListedTopN#process}. */
  public int process(Records input, ShardWriter state, @Nullable Consumer<Batch> output) {
    changes.load(input);
    lists.clear();
    changed.clear();
    emitted.clear();
    state.get(table, changes.partitions(), lists);
    rows = Scratch.atLeast(rows, 2 * lists.size);
    weights = Scratch.atLeast(weights, 2 * lists.size);
    for (int partition = 0; partition < lists.size; partition++) {
      offer(partition, bestChangeOf(partition), output != null);
    }
    state.put(table, changed.keys, changed.values);
    if (output != null && emitted.size > 0) {
      output.accept(new Batch(format.decode(emitted, rows, emitted.size), emitted.size, weights));
    }
    return changed.size();
  }

  private int bestChangeOf(int partition) {
    int best = changes.first[partition];
    for (int next = changes.next[best];
        next != PartitionedChanges.NONE;
        next = changes.next[next]) {
      best = Slices.compare(changes.rows(), next, best) < 0 ? next : best;
    }
    return best;
  }

  private void offer(int partition, int change, boolean emits) {
    byte[] data = changes.data();
    int start = changes.start(change);
    int length = changes.length(change);
    if (!lists.isNull(partition)) {
      byte[] list = lists.data;
      int lengthAt = Varints.skip(list, Varints.skip(list, lists.starts[partition]));
      int from = Varints.skip(list, lengthAt);
      int to = from + (int) Varints.read(list, lengthAt);
      if (Arrays.compareUnsigned(data, start, start + length, list, from, to) >= 0) {
        return;
      }
      if (emits) {
        emit(partition, list, from, to - from, -1);
      }
    }
    if (emits) {
      emit(partition, data, start, length, 1);
    }
    BytesVector values = changed.values;
    values.reserveBytes(Varints.MAX_BYTES + WeightedStrings.OVERHEAD + length);
    int at = Varints.write(values.data, values.used, CUT);
    values.addWritten(WeightedStrings.write(values.data, at, data, start, length, 1) - values.used);
    changed.keys.addFrom(changes.partitions(), partition);
  }

  private void emit(int partition, byte[] data, int start, int length, int sign) {
    rows[emitted.size] = emitted.size;
    weights[emitted.size] = sign;
    Words.appendJoined(emitted, changes.partitions(), partition, data, start, length);
    if (emitsPlace) {
      emitted.reserveBytes(Varints.MAX_BYTES);
      emitted.used = Varints.write(emitted.data, emitted.used, 1);
      emitted.lengths[emitted.size - 1] = emitted.used - emitted.starts[emitted.size - 1];
    }
  }
}
