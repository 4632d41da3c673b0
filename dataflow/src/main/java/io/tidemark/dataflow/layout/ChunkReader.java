package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.exchange.Inbox;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/** Reads values that each hold some counted rows, as {@link Records}. */
final class ChunkReader implements RowReader {
  private final CountedReader rows;
  private final Inbox inbox = new Inbox(1);

  ChunkReader(List<SqlType> types) {
    rows = new CountedReader(types, List.of());
  }

  @Override
  public Batch read(BytesVector keys, BytesVector chunks) {
    inbox.clear();
    inbox.open(
        IntStream.range(0, chunks.size)
            .filter(chunk -> !chunks.isNull(chunk))
            .mapToObj(chunks::bytes)
            .toList());
    Records records = inbox.take(0);
    return rows.read(records.keys, records.values);
  }

  @Override
  public List<FailedRow> failures() {
    return rows.failures();
  }
}
