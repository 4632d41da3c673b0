package io.tidemark.connectors.archive;

import io.tidemark.connectors.kafka.batch.StoredRecords;
import java.util.List;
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

  Piece then(Piece later) {
    return new Piece(Stream.concat(batches.stream(), later.batches.stream()).toList(), later.next);
  }
}
