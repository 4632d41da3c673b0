package io.tidemark.storage.shard;

import java.util.Arrays;

/** Entries of the undo log that lie side by side and belong to one table. */
final class UndoRun {
  private static final long[] NONE = {};

  final Table table;
  final long start;
  long end;
  final long liveBytesBefore;

  private long[] deletions = NONE;
  private int deletionCount;

  UndoRun(Table table, long start) {
    this.table = table;
    this.start = start;
    this.end = start;
    this.liveBytesBefore = table.liveBytes;
  }

  void addDeletion(long position) {
    if (deletionCount == deletions.length) {
      deletions = Arrays.copyOf(deletions, Math.max(4, deletionCount * 2));
    }
    deletions[deletionCount++] = position;
  }

  int deletionCount() {
    return deletionCount;
  }

  boolean deletes() {
    return deletionCount > 0;
  }

  /** Returns the positions of the entries whose rows were deleted. */
  long[] deletions() {
    return deletionCount == 0 ? NONE : Arrays.copyOf(deletions, deletionCount);
  }
}
