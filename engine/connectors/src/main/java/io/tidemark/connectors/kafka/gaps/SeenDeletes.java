package io.tidemark.connectors.kafka.gaps;

import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.plan.source.LogHoles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The deletes that a {@link GapSurvey} has seen, so that a reader notices one that has expired
 * since. It lists only one part of them at a time. Of the others it keeps digests, by which a
 * survey of one part can list that.
 */
final class SeenDeletes {
  /** How many batches with deletes make a part. */
  private static final int MOST_LISTED = 1 << 14;

  // The last offset of each listed batch, which compaction keeps, and the number of its deletes.
  private long[] batches = {};
  private int[] deletes = {};
  private int size;
  private int listedPart;
  private boolean isListWhole = true;
  private final Sum all = new Sum();
  private final List<Sum> parts = new ArrayList<>(List.of(new Sum()));

  /** What a run of batches with deletes comes to. */
  private static final class Sum {
    private final CRC32C checksum = new CRC32C();
    private long batches;
    private long start;
    private long end;

    void add(DefaultRecordBatch batch, int count) {
      start = batches++ == 0 ? batch.baseOffset() : start;
      end = batch.nextOffset();
      checksum.update(
          ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(end).putInt(count).flip());
    }

    LogHoles.Deletes digest() {
      return new LogHoles.Deletes(start, end, checksum.getValue());
    }
  }

  /** Notes the deletes of the next batch. */
  void add(DefaultRecordBatch batch) {
    int count = deletesOf(batch);
    if (count == 0 || batch.nextOffset() <= all.end) {
      return;
    }
    if (parts.getLast().batches == MOST_LISTED) {
      parts.add(new Sum());
    }
    all.add(batch, count);
    parts.getLast().add(batch, count);
    if (parts.size() == 1) {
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
    return all.end;
  }

  /** Returns the digest of all, listed or not, or null if there are none. */
  LogHoles.@Nullable Deletes digest() {
    return all.end == 0 ? null : all.digest();
  }

  /** Returns the digest of the part that an offset lies in, or null if that is the listed one. */
  LogHoles.@Nullable Deletes unlistedAt(long offset) {
    return partAt(offset) == listedPart ? null : parts.get(partAt(offset)).digest();
  }

  /** Lists a part as another survey has seen it. */
  void list(LogHoles.Deletes part, SeenDeletes again) {
    listedPart = partAt(part.from());
    isListWhole = part.equals(again.digest());
    batches = again.batches;
    deletes = again.deletes;
    size = again.size;
  }

  /** Returns where the part ends that an offset lies in. The last one has no end. */
  long endOfPartAt(long offset) {
    return partAt(offset) == parts.size() - 1 ? Long.MAX_VALUE : parts.get(partAt(offset)).end;
  }

  private int partAt(long offset) {
    return (int) parts.stream().limit(parts.size() - 1).filter(part -> part.end <= offset).count();
  }

  /** Returns whether a fetch from an offset is known to have all that were seen in its range. */
  boolean areAllIn(long offset, FetchedBatches fetched) {
    int first = listedBefore(offset);
    long end = fetched.all().getLast().nextOffset();
    int last = listedBefore(end);
    // A delete that was written since must not make up for one that has expired.
    return isListWhole
        && partAt(offset) == listedPart
        && end <= endOfPartAt(offset)
        && fetched.all().stream()
                .filter(batch -> batch.baseOffset() < all.end)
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
