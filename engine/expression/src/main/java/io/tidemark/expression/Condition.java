package io.tidemark.expression;

import io.tidemark.expression.program.RowFailures;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.LongConsumer;

/** Selects the rows for which an expression is true. It follows the rules of {@link Evaluator}. */
public final class Condition {
  private final Evaluator evaluator;
  private int[] selected = new int[0];

  private Condition(Evaluator evaluator) {
    this.evaluator = evaluator;
  }

  public static Condition strict(Expr condition) {
    return new Condition(Evaluator.strict(List.of(condition)));
  }

  /** See {@link Evaluator#charging}. */
  public static Condition charging(Expr condition, LongConsumer charge) {
    return new Condition(Evaluator.charging(List.of(condition), charge));
  }

  /** Returns a condition that lists the rows that fail in {@link #failures}, and rejects them. */
  public static Condition tolerant(Expr condition) {
    return new Condition(Evaluator.tolerant(List.of(condition)));
  }

  public void bind(Vector[] parameters) {
    evaluator.bind(parameters);
  }

  /** Puts the rows that pass into {@link #rows}, in rising order, and returns how many. */
  public int select(Batch input) {
    LongVector truth = (LongVector) evaluator.evaluate(input).column(0);
    if (selected.length < input.size()) {
      selected = new int[Math.max(input.size(), 2 * selected.length)];
    }
    RowFailures failures = evaluator.failures();
    if (!truth.hasNulls && failures.isEmpty()) {
      return listTrue(truth.values, input.size(), selected);
    }
    int count = 0;
    for (int row = 0; row < input.size(); row++) {
      selected[count] = row;
      count += (truth.nulls[row] || failures.failed(row)) ? 0 : (int) truth.values[row];
    }
    return count;
  }

  private static int listTrue(long[] truths, int size, int[] rows) {
    int count = 0;
    for (int row = 0; row < size; row++) {
      rows[count] = row;
      count += (int) truths[row];
    }
    return count;
  }

  /** Returns the rows of the last selection. The array may be longer than their count. */
  public int[] rows() {
    return selected;
  }

  public RowFailures failures() {
    return evaluator.failures();
  }
}
