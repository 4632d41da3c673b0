package io.tidemark.dataflow.topn;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * A multiset of rows that changes all the time and is rarely read. Changes are appended in chunks,
 * with no look-up for each row, and are summed up in memory once they outnumber the rows.
 */
final class ChangeLog {
  private static final int CHUNK_ROWS = 512;
  private static final int CHANGES_PER_ROW = 3;

  /** The header holds the number of chunks, and how many more changes may come before a summing. */
  private static final int HEADER = -1;

  private final TableId table;
  private final RowCodec codec;
  private final Vector[] columns;
  private final WeightSums net = new WeightSums();
  private final BytesVector encoded = new BytesVector();
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();
  private int chunks;
  private long allowance;

  /** Creates a log in the keys of the table that are longer than one byte. */
  ChangeLog(List<SqlType> types, TableId table) {
    this.table = table;
    this.codec = RowCodec.of(types);
    this.columns = Batch.vectorsOf(types);
  }

  void append(Batch changes, ShardWriter state) {
    readHeader(state);
    encoded.clear();
    codec.encode(changes, encoded);
    int oldChunks = chunks;
    allowance -= changes.size();
    if (allowance >= 0) {
      write(encoded, changes::weight, oldChunks, state);
      return;
    }
    sumChunks(state);
    for (int row = 0; row < changes.size(); row++) {
      net.add(encoded, row, changes.weight(row));
    }
    chunks = 0;
    allowance =
        CHANGES_PER_ROW
            * IntStream.range(0, net.size())
                .filter(row -> Counts.sum(0, net.weight(row), table) > 0)
                .count();
    write(net.strings(), net::weight, oldChunks, state);
  }

  void scan(ShardWriter state, Consumer<Batch> rows) {
    readHeader(state);
    sumChunks(state);
    net.emit(WeightSums.Decoder.of(codec, columns), rows);
  }

  private void readHeader(ShardWriter state) {
    read(HEADER, state);
    chunks = values.isNull(0) ? 0 : (int) Varints.read(values.data, values.starts[0]);
    allowance =
        values.isNull(0)
            ? 0
            : Varints.read(values.data, Varints.skip(values.data, values.starts[0]));
  }

  private void sumChunks(ShardWriter state) {
    net.clear();
    for (int chunk = 0; chunk < chunks; chunk++) {
      read(chunk, state);
      WeightedStrings.addTo(
          net, 1, values.data, values.starts[0], values.starts[0] + values.lengths[0]);
    }
  }

  private void read(int chunk, ShardWriter state) {
    keys.clear();
    values.clear();
    addKey(chunk);
    state.get(table, keys, values);
  }

  /** Adds chunks and the header, and deletes the old chunks that lie beyond the new end. */
  private void write(
      BytesVector rows, IntToLongFunction weights, int oldChunks, ShardWriter state) {
    keys.clear();
    values.clear();
    values.reserveBytes(rows.used + WeightedStrings.OVERHEAD * (rows.size + 1));
    int row = 0;
    while (row < rows.size) {
      int at = values.used;
      for (int written = 0;
          row < rows.size && written < CHUNK_ROWS && at - values.used < WeightSums.BATCH_BYTES;
          row++) {
        long weight = weights.applyAsLong(row);
        if (weight != 0) {
          at = WeightedStrings.write(values.data, at, rows, row, weight);
          written++;
        }
      }
      if (at > values.used) {
        addKey(chunks++);
        values.addWritten(at - values.used);
      }
    }
    for (int chunk = chunks; chunk < oldChunks; chunk++) {
      addKey(chunk);
      values.addNull();
    }
    addKey(HEADER);
    values.addWritten(
        Varints.write(values.data, Varints.write(values.data, values.used, chunks), allowance)
            - values.used);
    state.put(table, keys, values);
  }

  private void addKey(int chunk) {
    keys.add(ByteBuffer.allocate(Integer.BYTES).putInt(chunk).array());
  }
}
