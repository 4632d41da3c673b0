package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.logged.ChunkLog.Home;
import io.tidemark.dataflow.logged.Chunks.Label;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/**
 * Gives a log its index. If their tokens differ, epochs were lost and are undone, or else a new
 * index is built from the chunks. It belongs to one lane.
 */
record IndexKeeper(Shape shape, ChunkLog log, Indexer indexer, Carries carries) {
  /**
   * Returns an index that goes with the log, but may not be complete. A move to the trees uses the
   * chunks up, so then there is one only if it was complete before.
   */
  @Nullable WindowIndex indexIn(LeaderMemory memory) {
    if (memory.content instanceof WindowIndex index
        && (log.home == Home.LOG || (log.home == Home.TO_TREES && index.isComplete()))
        && !index.isChanging
        && (index.isAhead ? goForward(index, memory) : catchUp(index))) {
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

  /** Adds the chunks since an index was built. The token proves that they are all that it lacks. */
  private boolean goForward(WindowIndex index, LeaderMemory memory) {
    index.isAhead = false;
    if (log.home != Home.LOG || index.origin.end() < log.recent.first) {
      return false;
    }
    index.isChanging = true;
    Chunks.Page page = new Chunks.Page();
    HashRanges ranges = rangesOf(index, memory);
    for (long number = index.origin.end(); number < log.recent.end; number++) {
      page.clear();
      Label label = log.recent.read(number, page);
      index.token = page.tokenAfter(index.token);
      if (label.content() == Chunks.Content.ROWS) {
        // What lies before the horizon is now in a base that the index has not read.
        addRecent(label, page, Long.MIN_VALUE, ranges);
      }
    }
    boolean isSound = index.token == log.token && ranges.finish();
    index.foldUpTo(log);
    return isSound;
  }

  HashRanges rangesOf(WindowIndex index, LeaderMemory memory) {
    return new HashRanges(rows -> !isExhausted(memory) && indexer.restore(index, rows));
  }

  /** Reads chunks into an index while there is time, and returns false if it cannot take them. */
  boolean build(WindowIndex index, LeaderMemory memory, TurnBudget budget) {
    if (index.isComplete()) {
      return true;
    }
    budget.beginTurn();
    // It gives no output, so only the time ends its turn.
    budget.countInput(1);
    if (!budget.isLeft()) {
      return true;
    }
    // Rows come in the order of the hashes, which would crowd one end of a growing table.
    index.cells.reserve(Math.max(0, log.keys - index.cells.size()));
    Chunks.Page page = new Chunks.Page();
    HashRanges ranges = rangesOf(index, memory);
    do {
      page.clear();
      if (index.nextBase == log.base.end) {
        addRecent(log.recent.read(index.nextRecent++, page), page, log.horizon, ranges);
      } else if (isExhausted(memory)
          || !addBase(index, log.base.read(index.nextBase++, page), page)) {
        return false;
      }
    } while (budget.pay(0) && !index.isComplete());
    boolean areTaken = ranges.finish();
    budget.pay(0);
    return areTaken;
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

  /** Adds the chunk of a base that a page has just read, and returns whether it could. */
  boolean addBase(WindowIndex index, Label label, Chunks.Page page) {
    page.accept();
    return label.hasCarries()
        ? carries.restore(index, page.strings)
        : indexer.restore(index, page.rows(shape, Long.MIN_VALUE));
  }

  /** Deals out the rows from a time on of the recent chunk that a page has just read. */
  void addRecent(Label label, Chunks.Page page, long fromMicros, HashRanges ranges) {
    if (label.latestMicros() >= fromMicros) {
      page.accept();
      page.dealRows(shape, fromMicros, ranges::of);
    }
  }
}
