package io.tidemark.query.operator;

import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Streams its left input past a table of right rows. The table holds either the whole right input
 * or, in a look-up join, just the rows that the current left batch asks for.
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
  public record Plan(
      Rel.Join join,
      boolean looksUp,
      BitSet needed,
      BitSet conditionColumns,
      BitSet rightColumns) {}

  private final OperatorContext execution;
  private final Plan plan;
  private final RowSource left;
  private final RowSource right;
  private final JoinTable table;
  private final JoinProbe probe;
  private final OperatorContext.Reservation memory;
  private boolean mustLookUp;
  private boolean filling;
  private boolean leftIsDone;
  private @Nullable Batch current;

  public HashJoin(OperatorContext execution, Plan plan, RowSource left, RowSource right) {
    this.execution = execution;
    this.plan = plan;
    this.left = left;
    this.right = right;
    Rel.Join join = plan.join();
    this.table =
        new JoinTable(new Shape(join.right().types(), plan.rightColumns()), join.rightKeys());
    this.probe = new JoinProbe(execution, plan, table);
    this.memory = execution.newReservation();
  }

  @Override
  public void open() {
    current = null;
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
      Batch rows = advance(current);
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

  private Batch advance(Batch rows) {
    if (!probe.hasCandidates(rows)) {
      current = null;
      return probe.finishLeft(rows);
    }
    Batch pairs = probe.matchSome(rows);
    if (plan.join().kind() == Rel.JoinKind.INNER && !probe.hasCandidates(rows)) {
      current = null;
    }
    return pairs;
  }
}
