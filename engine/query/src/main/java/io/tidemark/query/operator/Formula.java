package io.tidemark.query.operator;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.List;

/** Expressions that see the parameters, time and epoch of an execution's current run. */
public final class Formula {
  private static final Batch ONE_ROW = new Batch(new Vector[0], 1);

  private final OperatorContext execution;
  private final Evaluator evaluator;
  private long boundRun;

  public Formula(OperatorContext execution, List<Expr> expressions) {
    this.execution = execution;
    this.evaluator =
        Evaluator.charging(
            expressions.stream().map(OperatorContext::overInputs).toList(),
            execution::chargeExpressions);
  }

  /** Returns one column for each expression, valid until the next call. */
  public Vector[] evaluate(Batch rows) {
    if (boundRun != execution.run()) {
      boundRun = execution.run();
      evaluator.bind(execution.inputs());
    }
    return evaluator.evaluate(rows).columns();
  }

  /** Returns the values of expressions that read no columns. */
  public Vector[] evaluateOnce() {
    return evaluate(ONE_ROW);
  }
}
