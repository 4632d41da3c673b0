package io.tidemark.storage.table;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** How far a scan has come. It holds a key, so it survives any change to the table. */
public final class ScanPosition {
  final KeyRange range;
  byte @Nullable [] after;

  public ScanPosition(KeyRange range, byte @Nullable [] after) {
    this.range = range;
    this.after = after != null && Arrays.compareUnsigned(after, range.from()) >= 0 ? after : null;
  }

  /** Returns the last key that it has passed, if any. */
  public byte @Nullable [] lastKey() {
    return after;
  }

  public ScanPosition copy() {
    return new ScanPosition(range, after);
  }

  /** Returns the key at or after which the scan goes on, or null for the table's start. */
  public @Nullable Key firstKey(TableId table) {
    return after == null && range.from().length == 0
        ? null
        : Key.of(table).set(after == null ? range.from() : after);
  }

  /** Tells whether a key comes late enough for the scan, given its {@link #firstKey}. */
  public boolean admits(Key key, Key first, boolean ordered) {
    int order = Long.compare(key.scanOrder(ordered), first.scanOrder(ordered));
    order = order != 0 ? order : key.compareBytes(first);
    return order > 0 || (order == 0 && after == null);
  }

  public boolean endsBefore(Key key) {
    byte[] to = range.to();
    return to != null && key.compareTo(to) >= 0;
  }

  public void advancePast(long row) {
    after = Row.keyBytes(row);
  }

  /** Moves past the page, and tells whether more rows follow. */
  public boolean advancePast(RowPage page) {
    if (!page.isLast()) {
      advancePast(page.row(page.size() - 1));
    }
    return !page.isLast();
  }
}
