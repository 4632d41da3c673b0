package io.tidemark.storage.segment;

import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;
import java.util.Arrays;

/**
 * Finds keys of one table in a stack, as one epoch sees them.
 *
 * @param mayBlock whether to read the disk, or else to throw {@link NotInMemory}
 */
public record Lookup(Stack stack, TableId table, long epoch, boolean mayBlock) {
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
      BlockReader blocks = new BlockReader(segment, mayBlock);
      int left = 0;
      for (int i = 0; i < count; i++) {
        if (entries[i] == NO_ENTRY
            || !read(
                blocks,
                index,
                entries[i],
                key.set(keys, wanted[i]),
                values,
                firstValue + wanted[i])) {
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

  /** Tells whether this segment settles the key's value. */
  private boolean read(
      BlockReader blocks, PartIndex index, int entry, Key key, BytesVector values, int row) {
    long start = index.position(entry);
    long end = index.position(entry + 1);
    Records records = new Records(blocks.seek(start, end, end - start), Directory.NOTHING_OLDER);
    while (records.next()) {
      if (key.matches(records.data, records.keyAt, records.keyLength)) {
        int length = records.find(epoch);
        if (length == Row.DELETED) {
          values.setNull(row);
        } else if (length != RecordWriter.OLDER) {
          values.set(row, records.data, records.valueAt, length);
        }
        return length != RecordWriter.OLDER;
      }
    }
    return false;
  }
}
