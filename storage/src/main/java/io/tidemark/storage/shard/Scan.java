package io.tidemark.storage.shard;

import io.tidemark.storage.table.Cursor;
import io.tidemark.storage.table.Page;
import io.tidemark.storage.table.Row;

/** Finds the rows of one table that an epoch sees, a page at a time. */
final class Scan {
  private final Cursor cursor;
  private final Epoch epoch;
  private final UndoLog undo;
  private final Page newest = new Page();
  private final Page pinned = new Page();
  private final Page visible = new Page();
  private boolean finished;

  Scan(Cursor cursor, Epoch epoch, UndoLog undo) {
    this.cursor = cursor;
    this.epoch = epoch;
    this.undo = undo;
  }

  boolean isFinished() {
    return finished;
  }

  /**
   * Returns up to this many rows, and perhaps none although more follow. The caller holds the
   * shared lock until it has read them.
   */
  Page next(Table table, int limit) {
    limit = Math.min(limit, Page.MAX_ROWS);
    table.rows.collect(cursor, limit, newest);
    undo.prefetch(newest, epoch.mark, visible);
    visible.reset(limit);
    History history = table.history;
    if (history != null && epoch.pinned) {
      history.rows.collect(cursor, limit, pinned);
      merge(limit);
    } else {
      for (int i = 0; i < newest.size(); i++) {
        addIfPresent(undo.visible(newest.row(i), epoch.mark));
      }
      finished = !cursor.advancePast(newest);
    }
    return visible;
  }

  /** Merges the two pages as far as both are known. A key may be in either or in both. */
  private void merge(int limit) {
    int i = 0;
    int j = 0;
    long last = Row.NONE;
    while (visible.size() < limit
        && (i < newest.size() || newest.isLast())
        && (j < pinned.size() || pinned.isLast())) {
      if (i == newest.size() && j == pinned.size()) {
        finished = true;
        return;
      }
      int order = i == newest.size() ? 1 : j == pinned.size() ? -1 : newest.compare(i, pinned, j);
      long row = Row.NONE;
      if (order <= 0) {
        last = newest.row(i++);
        row = undo.visible(last, epoch.mark);
      }
      if (order >= 0) {
        last = pinned.row(j++);
        row = row != Row.NONE ? row : History.visible(last, epoch.mark);
      }
      addIfPresent(row);
    }
    cursor.advancePast(last);
  }

  private void addIfPresent(long row) {
    if (row != Row.NONE) {
      visible.add(row);
    }
  }
}
