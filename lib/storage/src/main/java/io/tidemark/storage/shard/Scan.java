package io.tidemark.storage.shard;

import io.tidemark.storage.memory.Prefetch;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowPage;
import io.tidemark.storage.table.ScanPosition;

/**
 * Finds the rows and tombstones that an epoch sees of one table in memory, a page at a time. A page
 * is bounded in rows and in bytes.
 */
final class Scan {
  private static final ThreadLocal<Buffers> BUFFERS_OF_THREAD =
      ThreadLocal.withInitial(Buffers::new);

  private final ScanPosition cursor;
  private final EpochState epoch;
  private final Tables tables;
  private final Buffers buffers;
  private final RowPage newest;
  private final RowPage pinned = new RowPage();
  private final RowPage visible = new RowPage();
  private int doubtfulCount;
  private boolean finished;

  /** The arrays for one page, which take about as many bytes as its rows. */
  private static final class Buffers {
    final RowPage page = new RowPage();
    int[] doubtful = {};
    int[] walking = {};
    long[] earlier = {};
  }

  /** Takes one key's row as far as the undo log knows it, and its newest in the history. */
  interface Versions {
    void accept(long recent, long history);
  }

  Scan(ScanPosition cursor, EpochState epoch, Tables tables) {
    this(cursor, epoch, tables, new Buffers());
  }

  private Scan(ScanPosition cursor, EpochState epoch, Tables tables, Buffers buffers) {
    this.cursor = cursor;
    this.epoch = epoch;
    this.tables = tables;
    this.buffers = buffers;
    newest = buffers.page;
  }

  /** Returns a scan whose page lasts only until the next such scan of this thread takes one. */
  static Scan borrow(ScanPosition cursor, EpochState epoch, Tables tables) {
    return new Scan(cursor, epoch, tables, BUFFERS_OF_THREAD.get());
  }

  boolean isFinished() {
    return finished;
  }

  /**
   * Returns up to this many rows, and perhaps none although more follow. The caller holds the
   * shared lock until it has read them.
   */
  RowPage next(Table table, int limit) {
    limit = Math.min(limit, table.rows.rowsPerPage());
    collect(table, limit);
    PinnedVersions history = table.history;
    if (history != null && epoch.pinned) {
      merge(history, limit, this::addVisible);
      return visible;
    }
    finished = !cursor.advancePast(newest);
    if (markGaps()) {
      newest.closeGaps();
    }
    return newest;
  }

  /** Hands over the next page of keys that are in the rows, in the history, or in both. */
  void nextVersions(Table table, PinnedVersions history, Versions action) {
    collect(table, RowPage.MAX_ROWS);
    merge(history, RowPage.MAX_ROWS, action);
  }

  /**
   * Takes a page of rows, and follows their versions back as far as the undo log leads to the
   * epoch's. Rows that it may not see as they are come at random, so they are found without a
   * branch.
   */
  private void collect(Table table, int limit) {
    table.rows.collect(cursor, limit, newest);
    int size = newest.size();
    if (buffers.doubtful.length < size) {
      buffers.doubtful = new int[size];
    }
    int[] doubtful = buffers.doubtful;
    long[] rows = newest.rows();
    long lastSeen = epoch.mark - 1;
    int count = 0;
    for (int i = 0; i < size; i++) {
      long header = Row.header(rows[i]);
      doubtful[count] = i;
      count +=
          (int)
              (((lastSeen - Row.versionIn(header)) | Row.valueLengthIn(header))
                  >>> (Long.SIZE - 1));
    }
    doubtfulCount = count;
    if (buffers.walking.length < count) {
      buffers.walking = new int[count];
      buffers.earlier = new long[count];
    }
    System.arraycopy(doubtful, 0, buffers.walking, 0, count);
    while (count > 0) {
      count = stepBack(count);
    }
    newest.limitBytes();
    while (doubtfulCount > 0 && doubtful[doubtfulCount - 1] >= newest.size()) {
      doubtfulCount--;
    }
  }

  /**
   * Moves the rows that are still too new one version back, and returns how many it moved. A hot
   * row has a version in every epoch, and so all rows step together, for their cache misses to
   * overlap.
   */
  private int stepBack(int count) {
    long oldest = Math.max(epoch.mark, tables.undo.start());
    int[] walking = buffers.walking;
    long[] earlier = buffers.earlier;
    int moving = 0;
    for (int i = 0; i < count; i++) {
      long version = Row.version(newest.row(walking[i]));
      walking[moving] = walking[i];
      earlier[moving] = version;
      moving += (int) ((oldest - 1 - version) >>> (Long.SIZE - 1));
    }
    for (int i = 0; i < moving; i++) {
      earlier[i] = tables.undo.entry(earlier[i]);
      newest.set(walking[i], earlier[i]);
    }
    Prefetch.each(earlier, 0, moving, Row.COMPACT_BYTES);
    return moving;
  }

  /** Takes out the rows of which the epoch sees nothing, and tells whether there are any. */
  private boolean markGaps() {
    int[] doubtful = buffers.doubtful;
    boolean hasGaps = false;
    for (int i = 0; i < doubtfulCount; i++) {
      long row = tables.visible(newest.row(doubtful[i]), epoch);
      newest.set(doubtful[i], row);
      hasGaps |= row == Row.NONE;
    }
    return hasGaps;
  }

  /** Merges the two pages as far as both are known. */
  private void merge(PinnedVersions history, int limit, Versions action) {
    visible.reset(limit);
    history.rows.collect(cursor, limit, pinned);
    int i = 0;
    int j = 0;
    long last = Row.NONE;
    long olderBytes = 0;
    while (visible.size() < limit
        && olderBytes < RowPage.MAX_BYTES
        && (i < newest.size() || newest.isLast())
        && (j < pinned.size() || pinned.isLast())) {
      if (i == newest.size() && j == pinned.size()) {
        finished = true;
        return;
      }
      int order = i == newest.size() ? 1 : j == pinned.size() ? -1 : newest.compare(i, pinned, j);
      last = order <= 0 ? newest.row(i++) : pinned.row(j);
      olderBytes += order >= 0 ? bytesOfVersions(pinned.row(j)) : 0;
      action.accept(
          order <= 0 ? tables.visible(last, epoch) : Row.NONE,
          order >= 0 ? pinned.row(j++) : Row.NONE);
    }
    cursor.advancePast(last);
  }

  private static long bytesOfVersions(long history) {
    long bytes = 0;
    for (long row = history; row != Row.NONE; row = PinnedVersions.older(row)) {
      bytes += Row.keyLength(row) + (long) Row.valueLength(row);
    }
    return bytes;
  }

  private void addVisible(long recent, long history) {
    addIfPresent(recent != Row.NONE ? recent : PinnedVersions.visible(history, epoch.mark));
  }

  private void addIfPresent(long row) {
    if (row != Row.NONE) {
      visible.add(row);
    }
  }
}
