package io.tidemark.storage.shard;

/**
 * Spaces out a job that visits all of a shard's tables, so that its cost follows the changes and
 * not the number of views. With few tables it runs every time. Its caller holds the tables'
 * monitor.
 */
final class TableSweepSchedule {
  private static final int TABLES_PER_CALL = 16;

  /** A look at a table costs about as much as a change of a row. */
  private static final int CHANGES_PER_TABLE = 8;

  private final Tables tables;
  private long changesAtLastRun;
  private long calls;

  TableSweepSchedule(Tables tables) {
    this.tables = tables;
  }

  boolean isDue() {
    if (++calls * TABLES_PER_CALL + Math.abs(tables.changes - changesAtLastRun) / CHANGES_PER_TABLE
        < tables.count()) {
      return false;
    }
    calls = 0;
    changesAtLastRun = tables.changes;
    return true;
  }
}
