package io.tidemark.connectors.archive;

import io.tidemark.connectors.parquet.ColumnCursor;

import io.tidemark.connectors.parquet.ParquetFooter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.parquet.column.ColumnReader;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A file of an archive whose footer has been read. No byte of it is used before its checksum holds.
 */
final class ArchiveFile {
  private static final int FIRST_READ_BYTES = 64 << 10;
  private static final int LARGEST_END_BYTES = 4 << 20;

  final FileSummary summary;
  private final ArchiveStore store;
  private final ParquetFooter footer;
  private final int size;

  /** All of it, if the read of its footer has brought that. */
  private final byte @Nullable [] whole;

  private ArchiveFile(ArchiveStore store, byte[] end, int sealedBytes) throws IOException {
    this.store = store;
    footer = new ParquetFooter(end);
    String note = footer.note(RecordTable.SUMMARY);
    if (note == null) {
      throw new IOException("a later release has written it");
    }
    summary = JsonMapper.shared().readValue(note, FileSummary.class);
    size = summary.startOf(summary.groups().size()) + sealedBytes;
    whole = end.length == size ? end : null;
  }

  /** Returns null if there is no such file. */
  static @Nullable ArchiveFile find(ArchiveStore store, String name) {
    byte[] end = ArchiveStore.orNull(() -> store.objects().readEnd(name, FIRST_READ_BYTES));
    if (end == null) {
      return null;
    }
    try {
      end = atLeast(store, name, end, ParquetFooter.lengthIn(end));
      int sealedBytes = RecordTable.sealedBytes(end);
      end = atLeast(store, name, end, sealedBytes);
      RecordTable.unseal(end);
      ArchiveFile file = new ArchiveFile(store, end, sealedBytes);
      if (!file.summary.name().equals(name)) {
        throw new IOException("it was written as " + file.summary.name());
      }
      return file;
    } catch (IOException e) {
      throw store.damaged(name, String.valueOf(e.getMessage()));
    }
  }

  private static byte[] atLeast(ArchiveStore store, String name, byte[] end, int length) {
    return length <= end.length
        ? end
        : store.objects().readEnd(name, Math.min(length, LARGEST_END_BYTES));
  }

  ChainEnd end() {
    return ChainEnd.after(summary, size);
  }

  /**
   * Adds the records from one offset up to another, in whole groups until about so many bytes, and
   * returns the offset that it has come to. If it fails, it has added none.
   */
  long read(long from, long to, long enoughBytes, BatchBuilder into) {
    List<FileSummary.Group> groups = summary.groups();
    int first = (int) groups.stream().takeWhile(group -> group.next() <= from).count();
    int end = first;
    for (long bytes = 0;
        end < groups.size()
            && (end == first || bytes + groups.get(end).recordBytes() <= enoughBytes);
        end++) {
      bytes += groups.get(end).recordBytes();
    }
    if (end > first) {
      int start = whole == null ? summary.startOf(first) : 0;
      byte[] bytes =
          whole == null
              ? store.objects().read(summary.name(), start, summary.startOf(end) - start)
              : whole;
      for (int g = first; g < end; g++) {
        int stop = groups.get(g).endByte() - start;
        if (stop > bytes.length
            || ArchiveStore.checksum(bytes, summary.startOf(g) - start, stop)
                != groups.get(g).checksum()) {
          throw store.damaged(
              summary.name(), "the checksum of its row group %d is wrong".formatted(g)); } }
      for (int g = first; g < end; g++) {
        unpack(g, bytes, start, from, to, into);
      }
    }
    return Math.min(to, end == groups.size() ? summary.next() : groups.get(end - 1).next());
  }

  private void unpack(int index, byte[] bytes, int start, long from, long to, BatchBuilder into) {
    FileSummary.Group group = summary.groups().get(index);
    IntFunction<ColumnCursor> open = column -> footer.open(index, column, bytes, start);
    ColumnCursor offsets = open.apply(RecordTable.OFFSET);
    ColumnCursor times = open.apply(RecordTable.TIMESTAMP);
    ColumnCursor keys = open.apply(RecordTable.KEY);
    ColumnCursor values = open.apply(RecordTable.VALUE);
    ColumnCursor headerKeys = open.apply(RecordTable.HEADER_KEY);
    ColumnCursor headerValues = open.apply(RecordTable.HEADER_VALUE);
    for (int row = 0; row < group.rows(); row++) {
      var _ = offsets.next();
      long timeMillis = times.next() == 0 ? RecordBatch.NO_TIMESTAMP : times.number;
      int keyLength = group.hasKeys() && keys.next() > 0 ? (int) keys.number : -1;
      int valueLength = values.next() > 0 ? (int) values.number : -1;
      if (group.hasHeaders()) {
        takeHeaders(headerKeys, headerValues, into);
      }
      if (offsets.number >= from && offsets.number < to) {
        into.add(offsets.number, timeMillis, keys, keyLength, values, valueLength);
      }
      into.clearHeaders();
    }
  }

  private static void takeHeaders(ColumnCursor names, ColumnCursor values, BatchBuilder into) {
    do {
      int valueLength = values.next() == 2 ? (int) values.number : -1;
      if (names.next() > 0) {
        into.addHeader(names, values, valueLength);
      }
    } while (names.rowGoesOn());
  }
}
