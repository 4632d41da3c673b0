package io.tidemark.connectors.archive;

import io.tidemark.connectors.kafka.batch.RecordCursor;
import io.tidemark.connectors.kafka.batch.StoredRecords;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.records.RawRecord;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/** All of a partition's records from some offset up to {@code next}, still packed. */
public record Piece(List<Batch> batches, long next) {
  /**
   * One group of rows.
   *
   * @param freedBytes the memory that is free once it and all before it have been read
   */
  public record Batch(DefaultRecordBatch header, StoredRecords records, long freedBytes) {}

  public long heapBytes() {
    return batches.stream().mapToLong(Batch::freedBytes).sum();
  }

  /** Lends out its records from an offset on. */
  void forEach(long from, Consumer<RawRecord> visitor) {
    RecordCursor record = new RecordCursor();
    for (Batch batch : batches) {
      try (InputStream packed = batch.records.opener().get()) {
        byte[] bytes = packed.readAllBytes();
        record.begin(batch.header, bytes, bytes.length);
        while (record.next() && record.offset < next) {
          if (record.offset >= from) {
            visitor.accept(record);
          }
        }
      } catch (IOException | UnreadableLog e) {
        throw new IllegalStateException("a group whose checksum holds cannot be read", e);
      }
    }
  }

  Piece then(Piece later) {
    return new Piece(Stream.concat(batches.stream(), later.batches.stream()).toList(), later.next);
  }
}
