package io.tidemark.storage.table;

import io.tidemark.storage.KeyRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** How far a scan has come. It holds a key, so it survives any change to the table. */
public final class Cursor {
  final KeyRange range;
  byte @Nullable [] after;

  public Cursor(KeyRange range, byte @Nullable [] after) {
    this.range = range;
    this.after = after != null && Arrays.compareUnsigned(after, range.from()) >= 0 ? after : null;
  }

  public void advancePast(long row) {
    after = Row.keyBytes(row);
  }

  /** Moves past the page, and tells whether more rows follow. */
  public boolean advancePast(Page page) {
    if (!page.isLast()) {
      advancePast(page.row(page.size() - 1));
    }
    return !page.isLast();
  }
}
