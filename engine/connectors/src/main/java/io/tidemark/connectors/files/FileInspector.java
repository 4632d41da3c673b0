package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.GroupRows;
import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.LongVector;
import java.util.BitSet;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what a source must know of a file before it lists it. Its calls block, and throw an
 * {@link ObjectStoreFailure} that names the file. Safe from any thread.
 */
final class FileInspector {
  /** Decoding takes a core for each file, from the node of the leading coordinator. */
  private static final int MOST_PROOFS = 2;

  private final FilesSource source;
  private final FileFolder folder;
  private final ReadingRoom room;
  private final @Nullable Watermark watermark;
  private final Semaphore proofs = new Semaphore(MOST_PROOFS);

  /**
   * A file that can be listed.
   *
   * @param groupMicros the event time at which each group begins, or 0 without a watermark
   * @param isProven whether all its rows have been read
   */
  record Finding(FoundFile file, long[] groupMicros, boolean isProven) {}

  FileInspector(FilesSource source, FileFolder folder, ReadingRoom room) {
    this.source = source;
    this.folder = folder;
    this.room = room;
    this.watermark = Watermark.of(source.source());
  }

  /**
   * Reads a file's footer.
   *
   * @param proves whether to read all its rows too, since a live view can take none back
   */
  Finding inspect(ObjectStore.Version object, boolean proves, BooleanSupplier isOver) {
    ParquetInput input = room.patiently(memory -> folder.open(object, memory));
    FileColumns columns = new FileColumns(input, source.shape());
    int[] rows = input.groupRows();
    long[] micros = new long[rows.length];
    long firstRow = 0;
    for (int group = 0; group < rows.length && !isOver.getAsBoolean(); firstRow += rows[group++]) {
      if (proves) {
        prove(object.name(), columns, group, firstRow);
      }
      if (watermark != null && rows[group] > 0) {
        micros[group] = beginningOf(columns, group, watermark.column());
      }
    }
    return new Finding(FoundFile.of(input, columns), micros, proves);
  }

  private void prove(String name, FileColumns columns, int group, long firstRow) {
    BitSet all = new BitSet();
    all.set(0, source.shape().columns().size());
    proofs.acquireUninterruptibly();
    try {
      var _ =
          room.patiently(memory -> {
            GroupRows rows = GroupRows.open(columns, group, 0, all, false, memory);
            for (long row = firstRow; rows.hasNext(); ) {
              DecodedRows slice = rows.next();
              String refusal = source.whyRefused(name, row, slice);
              if (refusal != null) {
                throw ObjectStoreFailure.unreadable(refusal);
              }
              row += slice.size();
            }
            return rows;
          });
    } finally {
      proofs.release();
    }
  }

  /**
   * Returns the median of a group's first times, which no stray one moves. Spark's timestamps, and
   * those in text or in a folder's name, have no statistics.
   */
  private long beginningOf(FileColumns columns, int group, int column) {
    BitSet wanted = new BitSet();
    wanted.set(column);
    LongVector times =
        (LongVector)
            requireNonNull(
                room.patiently(
                        memory -> GroupRows.open(columns, group, 0, wanted, false, memory).next())
                    .columns()[column]);
    long[] sorted =
        IntStream.range(0, times.size)
            .filter(row -> !times.isNull(row))
            .mapToLong(row -> times.values[row])
            .sorted()
            .toArray();
    return sorted.length == 0 ? Watermark.NONE : sorted[sorted.length / 2];
  }
}
