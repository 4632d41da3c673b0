package io.tidemark.connectors.archive;

import io.tidemark.connectors.kafka.batch.StoredRecords;
import io.tidemark.connectors.parquet.ColumnCursor;
import io.tidemark.connectors.parquet.ParquetFooter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A file of an archive whose footer has been read. No byte of it is used before its checksum holds.
 */
final class ArchiveFile {
  private static final int FIRST_READ_BYTES = 64 << 10;
  private static final int LARGEST_END_BYTES = 4 << 20;

  /** About what a footer takes in memory for each group. */
  private static final int FOOTER_HEAP_BYTES = 4 << 10;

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
   * Fetches the groups with the records from one offset up to another, until it has about so many
   * bytes. The first may begin earlier.
   */
  Piece read(long from, long to, long enoughBytes) {
    List<FileSummary.Group> groups = summary.groups();
    int first = (int) groups.stream().takeWhile(group -> group.next() <= from).count();
    int end = first;
    while (end < groups.size()
        && (end == first || groups.get(end).endByte() - summary.startOf(first) <= enoughBytes)) {
      end++;
    }
    long next = Math.min(to, end == groups.size() ? summary.next() : groups.get(end - 1).next());
    if (end == first) {
      return new Piece(List.of(), next);
    }
    int start = whole == null ? summary.startOf(first) : 0;
    byte[] bytes =
        whole == null
            ? store.objects().read(summary.name(), start, summary.startOf(end) - start)
            : whole;
    List<Piece.Batch> batches = new ArrayList<>();
    for (int g = first; g < end && groups.get(g).first() < to; g++) {
      int stop = groups.get(g).endByte() - start;
      if (stop > bytes.length
          || ArchiveStore.checksum(bytes, summary.startOf(g) - start, stop)
              != groups.get(g).checksum()) {
        throw store.damaged(
            summary.name(), "the checksum of its row group %d is wrong".formatted(g));
      }
      // They share the array, so it is free once the last has been read.
      boolean isLast = g == end - 1 || groups.get(g + 1).first() >= to;
      batches.add(
          batchOf(
              g,
              bytes,
              start,
              to,
              isLast ? bytes.length + FOOTER_HEAP_BYTES * (long) groups.size() : 0));
    }
    return new Piece(batches, next);
  }

  private Piece.Batch batchOf(int index, byte[] bytes, int start, long to, long freedBytes) {
    FileSummary.Group group = summary.groups().get(index);
    IntFunction<ColumnCursor> columns = column -> footer.open(index, column, bytes, start);
    int records = group.rows();
    if (group.next() > to) {
      ColumnCursor offsets = columns.apply(RecordTable.OFFSET);
      for (records = 0; offsets.next() == 0 && offsets.number < to; ) {
        records++;
      }
    }
    // Only a large record makes a group much larger, and lies in its page and once more.
    long heapBytes =
        group.recordBytes() > FileDraft.GROUP_BYTES * 9 / 8 ? 2L * group.recordBytes() : 0;
    return new Piece.Batch(
        GroupRecords.headerOf(group, records),
        new StoredRecords(() -> new GroupRecords(group, columns), heapBytes),
        freedBytes);
  }
}
