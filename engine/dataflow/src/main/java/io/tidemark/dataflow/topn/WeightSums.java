package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Adds up the weights of equal byte strings. */
final class WeightSums {
  static final int BATCH_ROWS = 1024;

  /** A batch is copied several times on its way to the next node. */
  static final int BATCH_BYTES = 256 << 10;

  private final KeyTable strings = new KeyTable();
  private long[] weights = {};
  private int[] batchRows = {};
  private long[] batchWeights = {};

  /** Turns some of the strings into columns. */
  interface Decoder {
    Vector[] decode(BytesVector strings, int[] rows, int count);

    /** Returns a decoder that fills these columns anew in each call. */
    static Decoder of(RowCodec codec, Vector[] columns) {
      return (strings, rows, count) -> {
        Arrays.stream(columns).forEach(Vector::clear);
        codec.decode(strings, rows, count, columns);
        return columns;
      };
    }
  }

  void clear() {
    Arrays.fill(weights, 0, size(), 0);
    strings.clear();
  }

  /** Counts the distinct strings, those whose weights have cancelled too. */
  int size() {
    return strings.size();
  }

  BytesVector strings() {
    return strings.keys();
  }

  long weight(int number) {
    return weights[number];
  }

  void add(BytesVector from, int row, long weight) {
    add(from.data, from.starts[row], from.lengths[row], weight);
  }

  /** Returns the string's number. */
  int add(byte[] data, int start, int length, long weight) {
    int number = strings.intern(data, start, length);
    if (number == weights.length) {
      weights = Scratch.atLeast(weights, number + 1);
    }
    weights[number] = Math.addExact(weights[number], weight);
    return number;
  }

  /** Sends the rows whose weight is not zero, in bounded batches. */
  void emit(Decoder decoder, Consumer<Batch> output) {
    batchRows = Scratch.atLeast(batchRows, Math.min(size(), BATCH_ROWS));
    batchWeights = Scratch.atLeast(batchWeights, Math.min(size(), BATCH_ROWS));
    int number = 0;
    while (number < size()) {
      int count = 0;
      for (long bytes = 0; number < size() && count < BATCH_ROWS && bytes < BATCH_BYTES; number++) {
        bytes += weights[number] == 0 ? 0 : strings().lengths[number];
        batchRows[count] = number;
        batchWeights[count] = weights[number];
        count += weights[number] == 0 ? 0 : 1;
      }
      if (count > 0) {
        output.accept(new Batch(decoder.decode(strings(), batchRows, count), count, batchWeights));
      }
    }
  }

  /** Returns all rows at once, those whose weight is zero too. */
  Batch toBatch(Decoder decoder) {
    int[] all = IntStream.range(0, size()).toArray();
    boolean allOnes = Arrays.stream(weights, 0, size()).allMatch(weight -> weight == 1);
    return new Batch(decoder.decode(strings(), all, size()), size(), allOnes ? null : weights);
  }

  /** Adds the weights to the counts that a table holds for the strings. */
  void applyTo(TableId table, ShardWriter state) {
    BytesVector counts = new BytesVector();
    state.get(table, strings(), counts);
    BytesVector sums = new BytesVector();
    sums.reserve(size());
    for (int number = 0; number < size(); number++) {
      Counts.append(sums, Counts.sum(Counts.read(counts, number), weights[number], table));
    }
    state.put(table, strings(), sums);
  }
}
