package io.tidemark.dataflow.window;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.LongFunction;

/** {@code lag} and {@code lead}. */
final class Neighbour implements Call {
  private final RowTree tree;
  private final int column;
  private final long offset;
  private final Frames frames;
  private final LongFunction<Vector> otherwise;

  /** Takes the call's arguments, and how far the row that it reads lies after the current one. */
  Neighbour(RowTree tree, List<Expr> arguments, long offset) {
    this.tree = tree;
    this.offset = offset;
    frames = new RowFrames(tree, offset, offset);
    column = Calls.columnOf(arguments.getFirst());
    if (arguments.getLast() instanceof Expr.ColumnRef own) {
      otherwise = position -> tree.valueAt(position, own.index());
    } else {
      Vector constant = Evaluator.valueOf(arguments.getLast());
      otherwise = _ -> constant;
    }
  }

  @Override
  public void append(long position, Vector out) {
    long other = position + offset;
    boolean exists = other >= 0 && other < tree.size();
    out.addFrom(exists ? tree.valueAt(other, column) : otherwise.apply(position), 0);
  }

  @Override
  public void invalidate(long position) {
    markAcross(tree, position, offset);
  }

  /** Marks the rows that have a row at some offset, and reach or pass a position to get there. */
  static void markAcross(RowTree tree, long position, long offset) {
    if (offset < 0) {
      tree.markStale(Math.max(position + 1, -offset), position - offset + 1);
    } else {
      tree.markStale(position - offset, Math.min(position, tree.size() - offset));
    }
  }

  @Override
  public Frames frames() {
    return frames;
  }
}
