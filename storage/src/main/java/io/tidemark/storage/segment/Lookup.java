package io.tidemark.storage.segment;

import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Row;
import io.tidemark.types.BytesVector;

/**
 * Finds keys of one table in a stack, as one epoch sees them.
 *
 * @param mayBlock whether to read the disk, or else to throw {@link NotInMemory}
 */
public record Lookup(Stack stack, TableId table, long epoch, boolean mayBlock) {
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
    boolean[] mayHold = new boolean[count];
    for (Segment segment : stack.segments()) {
      PartIndex index = segment.indexOf(table);
      if (index == null || epoch <= segment.directory.after()) {
        continue;
      }
      // A pass of its own lets the filter's cache misses overlap.
      for (int i = 0; i < count; i++) {
        mayHold[i] = index.mayHold(hashes[i]);
      }
      BlockReader blocks = new BlockReader(segment, mayBlock);
      int left = 0;
      for (int i = 0; i < count; i++) {
        if (!mayHold[i]
            || !read(blocks, index, key.set(keys, wanted[i]), values, firstValue + wanted[i])) {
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

  /** Tells whether this segment settles the key's value. */
  private boolean read(BlockReader blocks, PartIndex index, Key key, BytesVector values, int row) {
    int entry = index.entryOf(key);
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
