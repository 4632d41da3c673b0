package io.tidemark.storage.segment;

import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Key;
import org.jspecify.annotations.Nullable;

/** Finds one table's records. Keys that come in order cost one walk through each block. */
final class RecordFinder {
  private final boolean ordered;
  private final boolean mayBlock;
  private final Key lastKey;
  private @Nullable BlockReader blocks;
  private @Nullable RecordReader last;
  private @Nullable PartIndex lastIndex;
  private int lastEntry;

  RecordFinder(TableId table, boolean mayBlock) {
    this.mayBlock = mayBlock;
    ordered = table.ordered();
    lastKey = Key.of(table);
  }

  /** Returns records that stand at the key's, or null. */
  @Nullable RecordReader find(PartIndex index, int entry, Key key) {
    if (blocks == null || index != lastIndex) {
      blocks = new BlockReader(index.file, mayBlock);
      lastIndex = index;
      last = null;
    }
    RecordReader records = last;
    if (records == null
        || !ordered
        || entry != lastEntry
        || key.compareBytes(records.point(lastKey)) <= 0) {
      long start = index.position(entry);
      long end = index.position(entry + 1);
      records =
          new RecordReader(blocks.seek(start, end, end - start), index.file.directory.after());
    }
    last = null;
    lastEntry = entry;
    while (last == null && records.next()) {
      last = key.matches(records.data, records.keyAt, records.keyLength) ? records : null;
    }
    return last;
  }
}
