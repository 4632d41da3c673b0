package io.tidemark.dataflow.pipeline;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.expression.Evaluator;
import io.tidemark.expression.program.RowFailures;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import java.util.List;

/**
 * Checks the first terms of a condition once for all pipelines that begin with them. It belongs to
 * one thread.
 */
public final class SharedFilter {
  private final int terms;
  private final Evaluator evaluator;
  private int[] rows = {};

  /**
   * The rows of a batch that a pipeline has to look at.
   *
   * @param trueTerms how many of its first terms are true for them all
   */
  public record Selection(int[] rows, int count, int trueTerms) {}

  public SharedFilter(List<Expr> terms) {
    this.terms = terms.size();
    evaluator = Evaluator.tolerant(List.of(ExprTrees.and(terms).orElseThrow()));
  }

  /** Returns the terms that a pipeline's first condition joins with AND. */
  public static List<Expr> termsOf(Pipeline pipeline) {
    return pipeline.steps().getFirst().conditions().stream()
        .limit(1)
        .flatMap(condition -> condition.operands("and"))
        .toList();
  }

  /**
   * Leaves out the rows for which a term is false. Those that fail stay, so that each pipeline
   * reports them, and so do those that give NULL, for which a later term may fail. The result lasts
   * until the next call.
   */
  public Selection select(Batch input) {
    LongVector truth = (LongVector) evaluator.evaluate(input).column(0);
    RowFailures failures = evaluator.failures();
    rows = Scratch.atLeast(rows, input.size());
    int count = 0;
    boolean allTrue = true;
    for (int row = 0; row < input.size(); row++) {
      boolean isOpen = truth.nulls[row] || failures.failed(row);
      allTrue &= !isOpen;
      rows[count] = row;
      count += isOpen ? 1 : (int) truth.values[row];
    }
    return new Selection(rows, count, allTrue ? terms : 0);
  }
}
