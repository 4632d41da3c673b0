package io.tidemark.connectors.records;

import io.tidemark.connectors.SourceReader;
import io.tidemark.types.Batch;
import java.util.function.Consumer;

/** Takes records as they are in the log. Each is lent only for the call. */
public interface RawRecords {
  void add(int partition, RawRecord record);

  /** Returns a decoder that passes all records on to this, and makes no rows. */
  default RecordDecoder asDecoder() {
    return new RecordDecoder() {
      @Override
      public void add(int partition, RawRecord record, SourceReader.Sink sink) {
        RawRecords.this.add(partition, record);
      }

      @Override
      public int size() {
        return 0;
      }

      @Override
      public void flush(Consumer<Batch> receiver) {}
    };
  }
}
