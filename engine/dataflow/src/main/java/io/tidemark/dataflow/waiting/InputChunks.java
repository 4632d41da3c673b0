package io.tidemark.dataflow.waiting;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.layout.Chunks;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The form in which rows wait in an {@link InputLog}: the columns that their edge reads, and then
 * the name of the row's event, for the error that it may cause. It belongs to one thread.
 */
public final class InputChunks {
  private static final int MAX_ROWS = 1024;

  private final List<SqlType> inputTypes;
  private final int[] read;
  private final CountedRows codec;
  private final Chunks chunks;

  /** Rows as their edge takes them. They last until the next chunk is decoded. */
  public record Decoded(Batch rows, BytesVector eventNames) {}

  public InputChunks(Pipeline edge) {
    inputTypes = edge.inputTypes();
    read = edge.columnsRead().stream().toArray();
    List<SqlType> types =
        Stream.concat(IntStream.of(read).mapToObj(inputTypes::get), Stream.of(SqlType.TEXT))
            .toList();
    codec = new CountedRows(types, List.of());
    chunks = new Chunks(types, List.of(), MAX_ROWS);
  }

  public BytesVector encode(Batch rows, IntFunction<String> eventNames) {
    BytesVector names = new BytesVector();
    int[] next = new int[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      names.add(eventNames.apply(row));
      next[row] = row + 1 < rows.size() ? row + 1 : -1;
    }
    Vector[] columns = new Vector[read.length + 1];
    Arrays.setAll(columns, i -> i < read.length ? rows.column(read[i]) : names);
    Batch stored = new Batch(columns, rows.size(), rows.weights());
    int[] all = IntStream.range(0, rows.size()).toArray();
    Records records = new Records();
    records.keys.select(codec.encodeRows(stored), all, all.length);
    records.values.select(codec.encodeWeights(stored), all, all.length);
    BytesVector encoded = new BytesVector();
    for (int row = 0; row >= 0; ) {
      row = chunks.append(records, row, next, encoded);
    }
    return encoded;
  }

  public Decoded decode(BytesVector chunk) {
    Batch stored = chunks.read(chunk, chunk);
    Vector[] columns = Batch.vectorsOf(inputTypes);
    for (int i = 0; i < read.length; i++) {
      columns[read[i]] = stored.column(i);
    }
    return new Decoded(
        new Batch(columns, stored.size(), stored.weights()),
        (BytesVector) stored.column(read.length));
  }
}
