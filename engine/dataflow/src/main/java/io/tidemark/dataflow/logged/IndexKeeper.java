package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.logged.ChunkLog.Home;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/**
 * Gives a log its index. If their tokens differ, epochs were lost and are undone, or else a new
 * index is built from the chunks. It belongs to one lane.
 */
record IndexKeeper(Shape shape, ChunkLog log, Indexer indexer, Carries carries) {
  private static final int STEP_BYTES = 4 * Chunks.CHUNK_BYTES;

  /**
   * Returns an index that goes with the log, but may not be complete. A move to the trees uses the
   * chunks up, so then there is one only if it was complete before.
   */
  @Nullable WindowIndex indexIn(LeaderMemory memory) {
    if (memory.content instanceof WindowIndex index
        && (log.home == Home.LOG || (log.home == Home.TO_TREES && index.isComplete()))
        && !index.isChanging
        && catchUp(index)) {
      return index;
    }
    memory.clear();
    if (log.home != Home.LOG) {
      return null;
    }
    WindowIndex index = new WindowIndex(memory, shape, log);
    memory.content = index;
    return index;
  }

  /**
   * Returns whether an index must go at once. There is some slack beyond the limit, since the hash
   * tables of all shards double together, and a move to the trees takes a while.
   */
  static boolean isExhausted(LeaderMemory memory) {
    return memory.roomBytes() < -memory.limitBytes() / 4;
  }

  private boolean catchUp(WindowIndex index) {
    if (index.token == log.token) {
      return index.isComplete() || index.origin.equals(WindowIndex.Origin.of(log));
    }
    index.isChanging = true;
    boolean isSound = index.canGoBackTo(log.token);
    while (isSound && index.token != log.token) {
      isSound = indexer.remove(index, index.takeLastStep(shape));
    }
    return isSound;
  }

  /** Reads chunks into an index while there is time, and returns false if it cannot take them. */
  boolean build(WindowIndex index, LeaderMemory memory, TurnBudget budget) {
    if (index.isComplete()) {
      return true;
    }
    Chunks.Page page = new Chunks.Page();
    for (budget.beginTurn(); !index.isComplete() && budget.isLeft(); ) {
      page.clear();
      if (isExhausted(memory) || !readSome(index, page)) {
        return false;
      }
      budget.pay((long) Long.BYTES * page.strings.size);
    }
    return true;
  }

  /** Returns whether an index could take some rows and carries. The memory is left empty. */
  boolean couldTake(BytesVector rows, StringList carried, LeaderMemory memory) {
    BytesVector totals = new BytesVector();
    StringList.split(carried.data, 0, carried.used, totals);
    WindowIndex trial = new WindowIndex(memory, shape, log);
    try {
      return carries.restore(trial, totals) && indexer.restore(trial, rows);
    } finally {
      memory.clear();
    }
  }

  private boolean readSome(WindowIndex index, Chunks.Page page) {
    if (index.nextBase < log.base.end) {
      // The base is in the order of the hashes, which would crowd one end of a growing table.
      index.cells.reserve(Math.max(0, log.baseKeys - index.cells.size()));
      boolean hasCarries = log.base.read(index.nextBase++, page).hasCarries();
      page.accept();
      return hasCarries
          ? carries.restore(index, page.strings)
          : indexer.restore(index, page.rows(shape, Long.MIN_VALUE));
    }
    while (!index.isComplete() && page.bytes() < STEP_BYTES) {
      if (log.recent.read(index.nextRecent++, page).latestMicros() >= log.horizon) {
        page.accept();
      }
    }
    return indexer.restore(index, page.rows(shape, log.horizon));
  }
}
