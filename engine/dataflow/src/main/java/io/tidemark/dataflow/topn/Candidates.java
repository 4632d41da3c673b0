package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.RowOrder;
import io.tidemark.types.codec.Varints;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One shard's threshold and all its rows that sort at or before it. Without a threshold, these are
 * all its rows.
 *
 * <p>The stored value is a number for the filter's own use and then {@link WeightedStrings}: the
 * threshold, with weight 0 if there is none, and the rows.
 */
final class Candidates {
  private final TableId table;
  private final RowCodec codec;
  private final RowOrder order;
  private final WeightSums.Decoder decoder;
  private final Vector[] threshold;
  private final BytesVector key = new BytesVector();
  private final BytesVector stored = new BytesVector();
  private final BytesVector encoded = new BytesVector();
  private final BytesVector thresholdBytes = new BytesVector();
  private WeightSums rows = new WeightSums();
  private WeightSums trimmed = new WeightSums();
  private long total;
  private int storedRowsAt;
  private int storedEnd;
  private int[] selected = {};

  Candidates(Rel.TopN topN, TableId table) {
    List<SqlType> types = topN.input().types();
    this.table = table;
    this.codec = RowCodec.of(types);
    this.order = new RowOrder(SortedFormat.totalOrder(topN));
    this.decoder = WeightSums.Decoder.of(codec, Batch.vectorsOf(types));
    this.threshold = Batch.vectorsOf(types);
    key.add(new byte[1]);
  }

  /** Reads the stored value as far as the threshold, and returns its number or else 0. */
  int loadThreshold(ShardReader state) {
    forget();
    stored.clear();
    state.get(table, key, stored);
    if (stored.isNull(0)) {
      storedRowsAt = storedEnd;
      return 0;
    }
    int start = stored.starts[0];
    int weightAt = Varints.skip(stored.data, start);
    int lengthAt = Varints.skip(stored.data, weightAt);
    int bytesAt = Varints.skip(stored.data, lengthAt);
    storedRowsAt = bytesAt + (int) Varints.read(stored.data, lengthAt);
    storedEnd = start + stored.lengths[0];
    if (Varints.read(stored.data, weightAt) != 0) {
      setThreshold(stored.data, bytesAt, storedRowsAt - bytesAt);
    }
    return (int) Varints.read(stored.data, start);
  }

  void loadRows() {
    total = addStoredRows(rows, 1);
  }

  void forget() {
    thresholdBytes.clear();
    rows.clear();
    total = 0;
  }

  boolean hasThreshold() {
    return thresholdBytes.size > 0;
  }

  /** Returns how many candidates there are, counting copies. */
  long total() {
    return total;
  }

  /** Lists in {@link #selected} the rows that reach the threshold, and returns how many. */
  int select(Batch batch) {
    selected = Scratch.atLeast(selected, batch.size());
    if (hasThreshold()) {
      return order.selectUpTo(batch.columns(), batch.size(), threshold, selected);
    }
    for (int row = 0; row < batch.size(); row++) {
      selected[row] = row;
    }
    return batch.size();
  }

  int[] selected() {
    return selected;
  }

  void addSelected(Batch batch, int count) {
    encoded.clear();
    codec.encode(batch.columns(), selected, count, encoded);
    for (int i = 0; i < count; i++) {
      rows.add(encoded, i, batch.weight(selected[i]));
      total = Math.addExact(total, batch.weight(selected[i]));
    }
  }

  /** Moves the threshold to the row in this place, if there is one, and drops the rows after it. */
  void trim(long place) {
    int[] live = IntStream.range(0, rows.size()).filter(row -> rows.weight(row) != 0).toArray();
    Vector[] values = decoder.decode(rows.strings(), live, live.length);
    List<Integer> sorted =
        IntStream.range(0, live.length)
            .boxed()
            .sorted((a, b) -> order.compare(values, a, values, b))
            .toList();
    trimmed.clear();
    total = 0;
    for (int i : sorted) {
      if (total >= place && order.compare(values, i, threshold, 0) > 0) {
        break;
      }
      trimmed.add(rows.strings(), live[i], rows.weight(live[i]));
      total = Math.addExact(total, rows.weight(live[i]));
      if (total >= place) {
        setThreshold(
            rows.strings().data, rows.strings().starts[live[i]], rows.strings().lengths[live[i]]);
      }
    }
    WeightSums old = rows;
    rows = trimmed;
    trimmed = old;
  }

  /** Tells whether there is a threshold, and it is no later than a batch's first row. */
  boolean hasThresholdBy(Batch row) {
    return hasThreshold() && order.compare(threshold, 0, row.columns(), 0) <= 0;
  }

  /** Makes a batch's first row the threshold, and drops the rows after it. */
  void cutAt(Batch row) {
    encoded.clear();
    codec.encode(row, encoded);
    setThreshold(encoded.data, encoded.starts[0], encoded.lengths[0]);
    Batch all = toBatch();
    all =
        new Batch(all.columns(), all.size(), all.weights() == null ? null : all.weights().clone());
    rows.clear();
    total = 0;
    addSelected(all, select(all));
  }

  void differenceFromStored(WeightSums difference) {
    difference.clear();
    addStoredRows(difference, -1);
    for (int row = 0; row < rows.size(); row++) {
      difference.add(rows.strings(), row, rows.weight(row));
    }
  }

  /**
   * Undoes the changes that follow the first so many bytes of the {@linkplain #differenceFromStored
   * difference}, here and there. Returns whether there were none.
   */
  boolean undoBeyond(long maxBytes, WeightSums difference) {
    long bytes = 0;
    boolean isWhole = true;
    for (int row = 0; row < difference.size(); row++) {
      long weight = difference.weight(row);
      if (weight != 0 && bytes < maxBytes) {
        bytes += difference.strings().lengths[row];
      } else if (weight != 0) {
        rows.add(difference.strings(), row, -weight);
        total -= weight;
        difference.add(difference.strings(), row, -weight);
        isWhole = false;
      }
    }
    return isWhole;
  }

  void store(int number, ShardWriter state) {
    encoded.clear();
    if (total == 0 && !hasThreshold()) {
      encoded.addNull();
    } else {
      encoded.reserveBytes(
          rows.strings().used + thresholdBytes.used + WeightedStrings.OVERHEAD * (rows.size() + 2));
      int at = Varints.write(encoded.data, 0, number);
      at =
          hasThreshold()
              ? WeightedStrings.write(encoded.data, at, thresholdBytes, 0, 1)
              : Varints.write(encoded.data, Varints.write(encoded.data, at, 0), 0);
      for (int row = 0; row < rows.size(); row++) {
        if (Counts.sum(0, rows.weight(row), table) != 0) {
          at = WeightedStrings.write(encoded.data, at, rows.strings(), row, rows.weight(row));
        }
      }
      encoded.addWritten(at);
      HeapGuard.admitStored(stored.used, at);
    }
    state.put(table, key, encoded);
  }

  /** Returns the candidates. Their columns last until the {@link #decoder} is used again. */
  private Batch toBatch() {
    return rows.toBatch(decoder);
  }

  /** Hands over the candidates in bounded batches. */
  void emit(Consumer<Batch> output) {
    rows.emit(decoder, output);
  }

  WeightSums.Decoder decoder() {
    return decoder;
  }

  private void setThreshold(byte[] data, int start, int length) {
    thresholdBytes.clear();
    thresholdBytes.add(data, start, length);
    for (Vector column : threshold) {
      column.clear();
    }
    codec.decode(thresholdBytes, threshold);
  }

  private long addStoredRows(WeightSums into, int sign) {
    return WeightedStrings.addTo(into, sign, stored.data, storedRowsAt, storedEnd);
  }
}
