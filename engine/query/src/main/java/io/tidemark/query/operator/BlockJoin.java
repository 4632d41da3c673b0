package io.tidemark.query.operator;

import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins one part of a {@link PartitionedJoin}. No hash divides the right rows of one key, so if
 * they are too many, it holds one block of them after another, and reads the left input for each.
 */
final class BlockJoin implements RowSource {
  private final OperatorContext execution;
  private final Rel.JoinKind kind;
  private final RowSource left;
  private final RowSource right;
  private final long blockBytes;
  private final JoinTable table;
  private final JoinProbe probe;
  private final OperatorContext.Reservation memory;

  /** For each left batch, the rows that earlier blocks have matched. */
  private final List<BitSet> matched = new ArrayList<>();

  private boolean filling;
  private boolean isLastBlock;
  private int batchNumber;
  private @Nullable Batch current;

  /** The left input must give the same batches each time that it is opened. */
  BlockJoin(
      OperatorContext execution,
      HashJoin.Plan plan,
      RowSource left,
      RowSource right,
      long blockBytes) {
    this.execution = execution;
    this.left = left;
    this.right = right;
    this.blockBytes = blockBytes;
    kind = plan.join().kind();
    table = new JoinTable(plan);
    probe = new JoinProbe(execution, plan, table);
    memory = execution.newReservation();
  }

  @Override
  public void open() {
    matched.clear();
    right.open();
    beginBlock();
  }

  @Override
  public Step next() {
    while (!execution.shouldYield()) {
      Step step = filling ? fill() : current == null ? takeLeft() : match(current);
      if (step != null) {
        return step;
      }
    }
    return OperatorContext.YIELD;
  }

  private void beginBlock() {
    table.clear();
    probe.reset();
    left.open();
    current = null;
    batchNumber = 0;
    filling = true;
  }

  private @Nullable Step fill() {
    Step step = right.next();
    if (step instanceof Step.Wait) {
      return step;
    }
    if (step instanceof Step.Rows(Batch rows)) {
      table.add(rows);
      memory.set(table.sizeBytes());
    }
    isLastBlock = step instanceof Step.Done;
    if (isLastBlock || table.sizeBytes() > blockBytes) {
      table.index();
      filling = false;
    }
    return null;
  }

  private @Nullable Step takeLeft() {
    Step step = left.next();
    if (step instanceof Step.Rows(Batch rows)) {
      if (batchNumber == matched.size()) {
        matched.add(new BitSet());
      }
      current = rows;
      probe.begin(rows, matched.get(batchNumber++), isLastBlock);
      return null;
    }
    if (step instanceof Step.Done && kind == Rel.JoinKind.FULL) {
      Batch unmatched = probe.nextUnmatchedRight();
      if (unmatched.size() > 0) {
        return new Step.Rows(unmatched);
      }
    }
    if (step instanceof Step.Wait || isLastBlock) {
      return step;
    }
    beginBlock();
    return null;
  }

  private @Nullable Step match(Batch rows) {
    Batch found = probe.advance(rows);
    current = probe.isFinished() ? null : rows;
    return found.size() == 0 ? null : new Step.Rows(found);
  }
}
