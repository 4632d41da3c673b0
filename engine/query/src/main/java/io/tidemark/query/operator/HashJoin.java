package io.tidemark.query.operator;

import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Streams its left input past a table of right rows. The table holds either the whole right input
 * or, in a look-up join, just the rows that the current left batch asks for. If it grows too large,
 * a {@link PartitionedJoin} takes over.
 *
 * <p>A view's join keeps both inputs, so that it can retract. A query's must not, or a scan could
 * not pass through it.
 */
public final class HashJoin implements RowSource {
  /**
   * A join and the columns that it handles. Sets of pairs count the left's and then the right's.
   *
   * @param looksUp whether the right input reads {@link OperatorContext#outerRows}; never for a
   *     full join
   */
  public record Plan(Rel.Join join, boolean looksUp, BitSet needed) {
    BitSet conditionColumns() {
      return Expressions.columns(new BitSet(), Stream.ofNullable(join.condition()));
    }

    public Shape leftShape() {
      return shapeOf(join.left(), 0, join.leftKeys());
    }

    public Shape rightShape() {
      return shapeOf(join.right(), join.left().types().size(), join.rightKeys());
    }

    private Shape shapeOf(Rel input, int first, List<Integer> keys) {
      List<SqlType> types = input.types();
      BitSet read =
          Expressions.columns(needed, Stream.ofNullable(join.condition()))
              .get(first, first + types.size());
      keys.forEach(read::set);
      return new Shape(types, read);
    }

    /** Returns whether anything may rely on the order in which one table would give the rows. */
    boolean keepsOrder(OperatorContext execution) {
      return execution.context().fixedOrder() || isSorted(join.left()) || isSorted(join.right());
    }

    private static boolean isSorted(Rel rel) {
      return rel instanceof Rel.Sort
          || (!(rel instanceof Rel.Aggregate) && rel.inputs().stream().anyMatch(Plan::isSorted));
    }
  }

  private final OperatorContext execution;
  private final Plan plan;
  private final RowSource left;
  private final RowSource right;
  private JoinTable table;
  private JoinProbe probe;
  private final OperatorContext.Reservation memory;
  private boolean mustLookUp;
  private boolean filling;
  private boolean leftIsDone;
  private @Nullable Batch current;
  private @Nullable PartitionedJoin partitioned;

  public HashJoin(OperatorContext execution, Plan plan, RowSource left, RowSource right) {
    this.execution = execution;
    this.plan = plan;
    this.left = left;
    this.right = right;
    this.table = new JoinTable(plan);
    this.probe = new JoinProbe(execution, plan, table);
    this.memory = execution.newReservation();
  }

  @Override
  public void open() {
    current = null;
    partitioned = null;
    leftIsDone = false;
    mustLookUp = false;
    filling = false;
    probe.reset();
    left.open();
    if (!plan.looksUp()) {
      beginFilling();
    }
  }

  @Override
  public Step next() {
    if (partitioned != null) {
      return partitioned.next();
    }
    while (true) {
      Step pause = prepare();
      if (pause != null) {
        return pause;
      }
      if (current == null && plan.join().kind() != Rel.JoinKind.FULL) {
        return Step.DONE;
      }
      if (execution.shouldYield()) {
        return OperatorContext.YIELD;
      }
      if (current == null) {
        Batch rows = probe.nextUnmatchedRight();
        return rows.size() == 0 ? Step.DONE : new Step.Rows(rows);
      }
      Batch rows = probe.advance(current);
      current = probe.isFinished() ? null : current;
      if (rows.size() > 0) {
        return new Step.Rows(rows);
      }
    }
  }

  /** Gets a left batch, unless there are no more, and its right rows. Returns what to wait for. */
  private @Nullable Step prepare() {
    // The left goes first even while the table fills, so that both sides' requests overlap.
    Step leftPause = current == null && !leftIsDone ? takeLeft() : null;
    if (mustLookUp && current != null) {
      execution.setOuterRows(current);
      beginFilling();
      mustLookUp = false;
    }
    while (filling) {
      Step step = right.next();
      switch (step) {
        case Step.Wait _ -> {
          return step;
        }
        case Step.Rows(Batch rows) -> {
          table.add(rows);
          if (!plan.looksUp() && isTableTooLarge()) {
            partition();
            return OperatorContext.YIELD;
          }
          memory.set(table.sizeBytes());
        }
        case Step.Done _ -> {
          table.index();
          filling = false;
        }
      }
    }
    return leftPause;
  }

  private @Nullable Step takeLeft() {
    Step step = left.next();
    if (step instanceof Step.Rows(Batch rows)) {
      current = rows;
      probe.begin(rows);
      mustLookUp = plan.looksUp();
    }
    leftIsDone = step instanceof Step.Done;
    return step instanceof Step.Wait ? step : null;
  }

  private void beginFilling() {
    table.clear();
    right.open();
    filling = true;
  }

  /** Restoring the order takes a sort of all pairs, even if only the first few are wanted. */
  private boolean isTableTooLarge() {
    long bytes = table.sizeBytes();
    int rows = table.rows().size();
    return execution.shouldSpool(bytes, rows)
        && (!plan.keepsOrder(execution) || execution.mustSpool(bytes, rows));
  }

  private void partition() {
    partitioned = new PartitionedJoin(execution, plan, left, current, right, table.rows());
    table = new JoinTable(plan);
    probe = new JoinProbe(execution, plan, table);
    memory.set(0);
  }
}
