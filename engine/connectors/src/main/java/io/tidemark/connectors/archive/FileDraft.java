package io.tidemark.connectors.archive;

import io.tidemark.connectors.parquet.ColumnFiller;
import io.tidemark.connectors.parquet.PageCompression;
import io.tidemark.connectors.parquet.ParquetOutput;
import io.tidemark.connectors.records.RawRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A file of one partition's records, while it is being filled. */
final class FileDraft {
  /** A replay fetches whole groups. */
  static final int GROUP_BYTES = 2 << 20;

  /** About what a record takes in a batch, besides its key, value and headers. */
  private static final int BYTES_PER_RECORD = 12;

  /** More would not fit the first read of the footer. */
  private static final int MOST_GROUPS = 48;

  private final ParquetOutput out = new ParquetOutput(RecordTable.SCHEMA);
  private final List<FileSummary.Group> groups = new ArrayList<>();
  private final BiConsumer<ByteBuffer, @Nullable ByteBuffer> headerVisitor = this::addHeader;
  private final int partition;
  private final long nowMillis;
  private final boolean followsTopic;
  private final ColumnFiller[] columns = ColumnFiller.allOf(out);
  private long newestMillis = Long.MIN_VALUE;

  // Of the open group.
  private long firstOffset;
  private long baseMillis;
  private long nextOffset;
  private int rows;
  private int recordBytes;
  private boolean hasKeys;
  private boolean hasHeaders;

  /** The repetition level of the record's next header. */
  private int headerLevel;

  /**
   * Begins a file.
   *
   * @param compression see {@link ArchiveOptions#compression}
   */
  FileDraft(int partition, long nowMillis, String compression) {
    followsTopic = compression.isEmpty();
    if (compression.equals("zstd")) {
      out.compressWith(PageCompression.ZSTD);
    }
    this.partition = partition;
    this.nowMillis = nowMillis;
  }

  void add(RawRecord record) {
    if (followsTopic && record.isTightlyPacked && rows == 0 && groups.isEmpty()) {
      out.compressWith(PageCompression.ZSTD);
    }
    beginRow(record.offset, record.timeMillis);
    if (record.timeMillis == RecordBatch.NO_TIMESTAMP) {
      columns[RecordTable.TIMESTAMP].addNull(0, 0);
    } else {
      columns[RecordTable.TIMESTAMP].add(0, record.timeMillis);
    }
    newestMillis = Math.max(newestMillis, record.timeMillis < 0 ? nowMillis : record.timeMillis);
    write(RecordTable.KEY, record.bytes, record.keyStart, record.keyLength);
    write(RecordTable.VALUE, record.bytes, record.valueStart, record.valueLength);
    hasKeys |= record.keyLength >= 0;
    recordBytes += record.headerBytes();
    headerLevel = 0;
    // Brokers refuse damaged headers.
    var _ = record.forEachHeader(headerVisitor);
    endRow(record.offset);
  }

  /** Adds a record that every source rejects, and that no node has the memory for. */
  void addTooLarge(long offset) {
    beginRow(offset, 0);
    columns[RecordTable.TIMESTAMP].addNull(0, 0);
    columns[RecordTable.TOO_LARGE].padTo(rows);
    columns[RecordTable.TOO_LARGE].add(0, 1);
    endRow(offset);
  }

  boolean isFull(int mostBytes) {
    return groups.size() >= MOST_GROUPS || out.written().limit() >= mostBytes;
  }

  /** Ends it, and returns its groups. */
  List<FileSummary.Group> end() {
    if (rows > 0) {
      endGroup();
    }
    return groups;
  }

  /** One record from the future must not keep all later files for ever. */
  long newestMillis() {
    return Math.min(newestMillis, nowMillis);
  }

  byte[] toFile(FileSummary summary) {
    byte[] file =
        out.finish(
            Map.of(
                RecordTable.SUMMARY,
                JsonMapper.shared().writeValueAsString(summary),
                RecordTable.SEAL,
                RecordTable.BLANK_SEAL));
    RecordTable.seal(file, summary.startOf(groups.size()));
    return file;
  }

  private void write(int column, byte[] bytes, int start, int length) {
    if (length >= 0) {
      columns[column].padTo(rows);
      columns[column].add(0, bytes, start, length);
      recordBytes += length;
    }
  }

  private void addHeader(ByteBuffer name, @Nullable ByteBuffer value) {
    columns[RecordTable.HEADER_KEY].padTo(rows);
    columns[RecordTable.HEADER_VALUE].padTo(rows);
    columns[RecordTable.HEADER_KEY].add(
        headerLevel, name.array(), name.arrayOffset() + name.position(), name.remaining());
    if (value == null) {
      columns[RecordTable.HEADER_VALUE].addNull(headerLevel, 1);
    } else {
      columns[RecordTable.HEADER_VALUE].add(
          headerLevel, value.array(), value.arrayOffset() + value.position(), value.remaining());
    }
    headerLevel = 1;
    hasHeaders = true;
  }

  private void beginRow(long offset, long timeMillis) {
    // A group is read as one batch, whose offsets differ by an int.
    if (rows > 0 && offset - firstOffset >= Integer.MAX_VALUE) {
      endGroup();
    }
    if (rows == 0) {
      firstOffset = offset;
      baseMillis = Math.max(0, timeMillis);
    }
  }

  private void endRow(long offset) {

    columns[RecordTable.PARTITION].add(0, partition);
    columns[RecordTable.OFFSET].add(0, offset);

    nextOffset = offset + 1;
    rows++;
    recordBytes += BYTES_PER_RECORD;
    if (recordBytes >= GROUP_BYTES) {
      endGroup();
    }
  }

  private void endGroup() {
    ColumnFiller.endGroup(out, columns, rows);
    ByteBuffer written = out.written();
    int start = groups.isEmpty() ? 0 : groups.getLast().endByte();
    groups.add(
        new FileSummary.Group(
            written.limit(),
            ArchiveStore.checksum(written.array(), written.arrayOffset() + start, written.limit()),
            firstOffset,
            nextOffset,
            baseMillis,
            rows,
            recordBytes,
            hasKeys,
            hasHeaders));
    rows = 0;
    recordBytes = 0;
    hasKeys = false;
    hasHeaders = false;
  }
}
