package io.tidemark.connectors.kafka;

import io.tidemark.plan.LogHoles;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The deletes that a {@link GapSurvey} has seen, so that a reader notices one that has expired
 * since.
 */
final class SeenDeletes {
  /** It lists so many batches of a partition. Of the rest it knows only where they end. */
  private static final int MOST_LISTED = 1 << 14;

  // The last offset of each batch with deletes, which compaction keeps, and their number.
  private long[] batches = {};
  private int[] deletes = {};
  private int size;
  private long start;
  private long end;
  private final CRC32C checksum = new CRC32C();

  /** Notes the deletes of the next batch. */
  void add(DefaultRecordBatch batch) {
    int count = deletesOf(batch);
    if (count == 0 || batch.nextOffset() <= end) {
      return;
    }
    start = end == 0 ? batch.baseOffset() : start;
    end = batch.nextOffset();
    checksum.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(end).putInt(count).flip());
    if (size < MOST_LISTED) {
      if (size == batches.length) {
        batches = Arrays.copyOf(batches, Math.max(1, 2 * size));
        deletes = Arrays.copyOf(deletes, batches.length);
      }
      batches[size] = batch.lastOffset();
      deletes[size++] = count;
    }
  }

  /** Returns the offset after the last batch that has any, or 0. */
  long end() {
    return end;
  }

  /** Returns the digest of all, listed or not, or null if there are none. */
  LogHoles.@Nullable Deletes digest() {
    return end == 0 ? null : new LogHoles.Deletes(start, end, checksum.getValue());
  }

  /** Returns whether a fetch from an offset is known to have all that were seen in its range. */
  boolean areAllIn(long offset, FetchedBatches fetched) {
    int first = listedBefore(offset);
    int last = listedBefore(fetched.all().getLast().nextOffset());
    // A delete that was written since must not make up for one that has expired.
    return last < MOST_LISTED
        && fetched.all().stream()
                .filter(batch -> batch.baseOffset() < end)
                .mapToInt(SeenDeletes::deletesOf)
                .sum()
            == Arrays.stream(deletes, first, last).sum();
  }

  private int listedBefore(long offset) {
    int index = Arrays.binarySearch(batches, 0, size, offset);
    return index < 0 ? -1 - index : index;
  }

  private static int deletesOf(DefaultRecordBatch batch) {
    int count = 0;
    try (var records = batch.skipKeyValueIterator(BufferSupplier.NO_CACHING)) {
      while (records.hasNext()) {
        count += records.next().hasValue() ? 0 : 1;
      }
    }
    return count;
  }
}
