package io.tidemark.storage.segment;

import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys of one table in a stack, as one epoch sees them.
 *
 * @param mayBlock whether to read the disk, or else to throw {@link NotInMemory}
 */
public record SegmentLookup(SegmentStack stack, TableId table, long epoch, boolean mayBlock) {
  /**
   * Sets the values of some keys, or makes them NULL.
   *
   * @param wanted indexes of keys. The array is used up.
   * @param firstValue the row of {@code values} that goes with the first of all keys
   */
  public void fill(BytesVector keys, int[] wanted, BytesVector values, int firstValue) {
    Key key = Key.of(table);
    int count = wanted.length;
    int[] hashes = new int[count];
    for (int i = 0; i < count; i++) {
      hashes[i] = key.set(keys, wanted[i]).hash();
    }
    @Nullable PartIndex[] indexes = new PartIndex[count];
    int[] entries = new int[count];
    RecordFinder finder = new RecordFinder(table, mayBlock);
    for (Segment segment : stack.segments()) {
      List<PartIndex> all = segment.indexesOf(table);
      if (all.isEmpty() || epoch <= segment.directory.after()) {
        continue;
      }
      // A pass of its own lets the filter's cache misses overlap.
      for (int i = 0; i < count; i++) {
        PartIndex index =
            all.get(all.size() == 1 ? 0 : Segment.placeOf(all, key.set(keys, wanted[i])));
        indexes[i] = index.mayHold(hashes[i]) ? index : null;
      }
      for (int i = 0; i < count; i++) {
        PartIndex index = indexes[i];
        if (index != null) {
          entries[i] = index.entryOf(key.set(keys, wanted[i]));
        }
      }
      if (mayBlock && count > 1) {
        int known = count;
        all.forEach(
            index -> index.file.file.expectReads(() -> rangesOf(index, indexes, entries, known)));
      }
      int left = 0;
      for (int i = 0; i < count; i++) {
        PartIndex index = indexes[i];
        RecordReader found =
            index == null ? null : finder.find(index, entries[i], key.set(keys, wanted[i]));
        if (found == null || !read(found, values, firstValue + wanted[i])) {
          hashes[left] = hashes[i];
          wanted[left++] = wanted[i];
        }
      }
      count = left;
    }
    for (int i = 0; i < count; i++) {
      values.setNull(firstValue + wanted[i]);
    }
  }

  private static long[] rangesOf(
      PartIndex index, @Nullable PartIndex[] indexes, int[] entries, int count) {
    long[] ranges = new long[2 * count];
    int size = 0;
    for (int i = 0; i < count; i++) {
      if (indexes[i] == index) {
        ranges[size++] = index.position(entries[i]);
        ranges[size++] = index.position(entries[i] + 1);
      }
    }
    return Arrays.copyOf(ranges, size);
  }

  /** Tells whether a key's record settles its value. */
  private boolean read(RecordReader record, BytesVector values, int row) {
    int length = record.find(epoch);
    if (length == Row.DELETED) {
      values.setNull(row);
    } else if (length != RecordWriter.OLDER) {
      values.set(row, record.data, record.valueAt, length);
    }
    return length != RecordWriter.OLDER;
  }
}
