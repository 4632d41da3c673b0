package io.tidemark.storage.runs;

import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.runs.Summary.Debt;
import io.tidemark.types.BytesVector;

/** Changes the short rows of tables {@linkplain TableId#inRuns in runs}. Safe from any thread. */
public final class RunWriter {
  public static final RunWriter USUAL = new RunWriter(TreeShape.USUAL);

  /** A table with only single updates for this long has its runs merged, so reads meet none. */
  private static final long QUIET_MICROS = 400_000;

  /** That may rewrite all of it, so a large one waits longer, or bursts would each cost as much. */
  private static final long QUIET_MICROS_PER_ROW = 50;

  private static final int SETTLED_PAGES_PER_TURN = 256;

  private static final ThreadLocal<Tools> TOOLS =
      ThreadLocal.withInitial(() -> new Tools(new Workbench(), new BytesVector()));

  private final TreeShape shape;

  private record Tools(Workbench bench, BytesVector values) {
    void clear() {
      bench.clear();
      if (values.data.length > bench.data.length) {
        values.clearAndShrink();
      }
    }
  }

  RunWriter(TreeShape shape) {
    this.shape = shape;
  }

  /**
   * Adds signed counts to rows, of which none is {@linkplain SortedRuns#isLong long}, and returns
   * how many rows change. That a row is taken back too often shows only once its changes meet.
   */
  public int add(
      ShardWriter state,
      TableId table,
      BytesVector rows,
      BytesVector counts,
      long nowMicros,
      Room room) {
    Tools tools = TOOLS.get();
    int changed = 0;
    try {
      Workbench.Span changes = tools.bench.addSorted(rows, counts);
      if (!changes.isEmpty()) {
        changed =
            new TreeUpdate(shape, state, table, tools.bench, tools.values, room)
                .add(changes, nowMicros);
      }
    } finally {
      tools.clear();
    }
    if (changed <= TreeUpdate.FEW_CHANGES) {
      settle(state, table, nowMicros, room);
    }
    return changed;
  }

  /** Returns whether {@link #settle} has work, now or later. */
  public static boolean hasRuns(ShardReader state, TableId table) {
    return Summary.read(state, table).debt() != Debt.NONE;
  }

  /** Merges some runs, in a turn with hardly any changes. */
  public void settle(ShardWriter state, TableId table, long nowMicros, Room room) {
    Summary summary = Summary.read(state, table);
    long patienceMicros =
        QUIET_MICROS + QUIET_MICROS_PER_ROW * Math.min(summary.rows(), Integer.MAX_VALUE);
    boolean isQuiet = Math.abs(nowMicros - summary.changedMicros()) >= patienceMicros;
    Debt paid = isQuiet || summary.hasShrunk() ? Debt.RUNS : Debt.DUE;
    if (summary.debt().compareTo(paid) < 0) {
      return;
    }
    long bytes = (long) SETTLED_PAGES_PER_TURN * shape.pageBytes();
    boolean fits = room.mayTidy(bytes);
    if (fits || (summary.hasShrunk() && room.mayFree())) {
      Tools tools = TOOLS.get();
      try {
        new TreeUpdate(shape, state, table, tools.bench, tools.values, room)
            .settle(paid, fits ? bytes : shape.pageBytes());
      } finally {
        tools.clear();
      }
    }
  }
}
