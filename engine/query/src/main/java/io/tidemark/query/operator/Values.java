package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Evaluates rows of expressions that read no columns. */
public final class Values implements RowSource {
  private final OperatorContext execution;
  private final List<List<Expr>> rows;
  private final int[] needed;
  private final Vector[] output;

  /** The first batch's formulas, so that a prepared statement compiles them once. */
  private final Map<Integer, Formula> formulas = new HashMap<>();

  private int position;

  public Values(OperatorContext execution, List<List<Expr>> rows, Shape shape) {
    this.execution = execution;
    this.rows = rows;
    this.needed = shape.needed().stream().toArray();
    this.output = Batch.vectorsOf(shape.types());
  }

  @Override
  public void open() {
    position = 0;
  }

  @Override
  public Step next() {
    int count = Math.min(BATCH_ROWS, rows.size() - position);
    if (count == 0) {
      return Step.DONE;
    }
    if (execution.shouldYield()) {
      return OperatorContext.YIELD;
    }
    for (int column : needed) {
      output[column].clear();
    }
    for (int row = position; row < position + count; row++) {
      Formula formula =
          row < BATCH_ROWS ? formulas.computeIfAbsent(row, this::compile) : compile(row);
      Vector[] values = formula.evaluateOnce();
      for (int i = 0; i < needed.length; i++) {
        output[needed[i]].addFrom(values[i], 0);
      }
    }
    position += count;
    execution.spend(4L * count * (needed.length + 1));
    return new Step.Rows(new Batch(output, count));
  }

  private Formula compile(int row) {
    return new Formula(execution, Arrays.stream(needed).mapToObj(rows.get(row)::get).toList());
  }
}
