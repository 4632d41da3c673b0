package io.tidemark.storage.table;

import io.tidemark.storage.TableId;
import java.util.Arrays;
import java.util.Comparator;

/** The order in which scans of a table return its keys, on every replica. */
public final class ScanOrder {
  private ScanOrder() {}

  /** Returns a comparator for one thread. */
  public static Comparator<byte[]> of(TableId table) {
    if (table.ordered()) {
      return Arrays::compareUnsigned;
    }
    Key key = Key.of(table);
    return Comparator.<byte[]>comparingInt(bytes -> key.set(bytes).hash())
        .thenComparing(Arrays::compareUnsigned);
  }
}
