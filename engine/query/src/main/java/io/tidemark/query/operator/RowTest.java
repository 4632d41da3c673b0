package io.tidemark.query.operator;

import io.tidemark.expression.Condition;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;

/** A condition that sees the parameters, time and epoch of an execution's current run. */
public final class RowTest {
  private final OperatorContext execution;
  private final Condition condition;
  private long boundRun;

  public RowTest(OperatorContext execution, Expr condition) {
    this.execution = execution;
    this.condition =
        Condition.charging(OperatorContext.overInputs(condition), execution::chargeExpressions);
  }

  /** Puts the rows that pass into {@link #rows}, and returns how many. */
  public int select(Batch input) {
    if (boundRun != execution.run()) {
      boundRun = execution.run();
      condition.bind(execution.inputs());
    }
    return condition.select(input);
  }

  public int[] rows() {
    return condition.rows();
  }
}
