package io.tidemark.connectors.kafka;

import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.types.Batch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects records as rows. A record is added whole or not at all. */
sealed interface RecordDecoder permits RecordDecoder.Appending, UpsertDecoder {
  /** Adds the record and returns null, or returns why it cannot be read. */
  @Nullable String add(int partition, RecordCursor record);

  /** Lends out the rows, if there are any, and then forgets them. */
  void flush(Consumer<Batch> receiver);

  /** Makes a row of each record's value. */
  record Appending(JsonDecoder values) implements RecordDecoder {
    @Override
    public @Nullable String add(int partition, RecordCursor record) {
      return record.valueLength < 0
          ? "the record has no value"
          : values.add(record.bytes, record.valueStart, record.valueStart + record.valueLength);
    }

    @Override
    public void flush(Consumer<Batch> receiver) {
      values.flush(receiver);
    }
  }
}
