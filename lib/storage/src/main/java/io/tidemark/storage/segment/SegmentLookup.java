package io.tidemark.storage.segment;

import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys of one table in a stack, as one epoch sees them.
 *
 * @param mayBlock whether to read the disk, or else to throw {@link NotInMemory}
 */
public record SegmentLookup(SegmentStack stack, TableId table, long epoch, boolean mayBlock) {
  private static final int NO_ENTRY = -1;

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
    int[] entries = new int[count];
    for (Segment segment : stack.segments()) {
      PartIndex index = segment.indexOf(table);
      if (index == null || epoch <= segment.directory.after()) {
        continue;
      }
      // A pass of its own lets the filter's cache misses overlap.
      for (int i = 0; i < count; i++) {
        entries[i] = index.mayHold(hashes[i]) ? 0 : NO_ENTRY;
      }
      for (int i = 0; i < count; i++) {
        if (entries[i] != NO_ENTRY) {
          entries[i] = index.entryOf(key.set(keys, wanted[i]));
        }
      }
      if (mayBlock && count > 1) {
        int known = count;
        segment.file.expectReads(() -> rangesOf(index, entries, known));
      }
      Finder finder = new Finder(new BlockReader(segment, mayBlock), index, table);
      int left = 0;
      for (int i = 0; i < count; i++) {
        RecordReader found =
            entries[i] == NO_ENTRY ? null : finder.find(entries[i], key.set(keys, wanted[i]));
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

  private static long[] rangesOf(PartIndex index, int[] entries, int count) {
    long[] ranges = new long[2 * count];
    int size = 0;
    for (int i = 0; i < count; i++) {
      if (entries[i] != NO_ENTRY) {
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

  /** Finds records in one segment. Keys that come in order cost one walk through each block. */
  private static final class Finder {
    private final BlockReader blocks;
    private final PartIndex index;
    private final boolean ordered;
    private final Key lastKey;
    private @Nullable RecordReader last;
    private int lastEntry;

    Finder(BlockReader blocks, PartIndex index, TableId table) {
      this.blocks = blocks;
      this.index = index;
      ordered = table.ordered();
      lastKey = Key.of(table);
    }

    /** Returns records that stand at the key's, or null. */
    @Nullable RecordReader find(int entry, Key key) {
      RecordReader records = last;
      if (records == null
          || !ordered
          || entry != lastEntry
          || key.compareBytes(records.point(lastKey)) <= 0) {
        long start = index.position(entry);
        long end = index.position(entry + 1);
        records = new RecordReader(blocks.seek(start, end, end - start), Directory.NOTHING_OLDER);
      }
      last = null;
      lastEntry = entry;
      while (last == null && records.next()) {
        last = key.matches(records.data, records.keyAt, records.keyLength) ? records : null;
      }
      return last;
    }
  }
}
