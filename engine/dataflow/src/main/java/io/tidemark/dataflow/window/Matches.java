package io.tidemark.dataflow.window;

import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import org.jspecify.annotations.Nullable;

/** Finds the nearest marked row on one side of each other row, for all calls of an as-of join. */
final class Matches {
  private final RowTree tree;
  private final boolean looksBack;
  private final Measure marks;
  private final int measure;

  // Rows are computed in order, so the next ones mostly have the same match.
  private long version = -1;
  private long from;
  private long to;
  private Item.@Nullable Row match;

  Matches(RowTree tree, Field mark, boolean looksBack) {
    this.tree = tree;
    this.looksBack = looksBack;
    marks = Marks.of(mark, tree.columns);
    measure = tree.measureBy(marks);
  }

  /** Returns the call that gives one column of each row's match. */
  Call column(int column) {
    return looksBack ? new Previous(column) : new Next(column);
  }

  private void append(long position, int column, Vector out) {
    if (version != tree.version() || position < from || position >= to) {
      version = tree.version();
      from = position;
      to = position + marksIn(position, tree.size()).leading();
      match = to == position ? null : find();
    }
    if (match == null) {
      out.addNull();
    } else {
      out.addFrom(tree.columns.column(match, column), 0);
    }
  }

  private Item.@Nullable Row find() {
    if (!looksBack) {
      return to < tree.size() ? tree.rowAt(to) : null;
    }
    Marks before = marksIn(0, from);
    return before.exist() ? new Item.Row(before.last(), Item.Row.NOT_SHOWN, 0) : null;
  }

  private Marks marksIn(long start, long end) {
    return tree.summary(measure, start, end) instanceof Marks found ? found : Marks.NO_ROWS;
  }

  private boolean isMarked(long position) {
    return ((Marks) marks.ofRow().apply(tree.rowAt(position))).exist();
  }

  /** Returns the position after the last marked row before this one, or 0. */
  private long startOfRun(long position) {
    return position - marksIn(0, position).trailing();
  }

  private abstract class Column implements Call {
    private final int column;

    Column(int column) {
      this.column = column;
    }

    @Override
    public void append(long position, Vector out) {
      Matches.this.append(position, column, out);
    }
  }

  /** Like a running total, this needs only the summary of the rows before the watermark. */
  private final class Previous extends Column {
    Previous(int column) {
      super(column);
    }

    @Override
    public void invalidate(long position) {
      if (isMarked(position)) {
        tree.markStale(position + 1, position + 1 + marksIn(position + 1, tree.size()).leading());
      }
    }

    @Override
    public Frames frames() {
      return new RowFrames(tree, -RowFrames.UNBOUNDED, 0);
    }
  }

  /** A row stays open until the watermark has passed its match. */
  private final class Next extends Column {
    Next(int column) {
      super(column);
    }

    @Override
    public void invalidate(long position) {
      if (isMarked(position)) {
        tree.markStale(startOfRun(position), position);
      }
    }

    @Override
    public Frames frames() {
      return new RowFrames(tree, 0, RowFrames.UNBOUNDED);
    }

    @Override
    public long firstOpen(long settled, Sweeper.Watermark watermark) {
      return startOfRun(settled);
    }

    /** Even a partition's last row is worth a visit, since it can settle all the others. */
    @Override
    public long spanMicros(long position) {
      return 1;
    }
  }
}
