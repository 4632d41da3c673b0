package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import org.jspecify.annotations.Nullable;

/** Passes the rows for which a condition is true. */
public final class Filter implements RowSource {
  private final RowSource input;
  private final RowTest condition;
  private final RowBuffer output;

  /** The input's last rows, if their test was interrupted. */
  private @Nullable Step pending;

  public Filter(OperatorContext execution, RowSource input, Expr condition, Shape shape) {
    this.input = input;
    this.condition = new RowTest(execution, condition);
    this.output = new RowBuffer(shape);
  }

  @Override
  public void open() {
    pending = null;
    input.open();
  }

  @Override
  public Step next() {
    while (true) {
      Step step = pending == null ? input.next() : pending;
      if (!(step instanceof Step.Rows(Batch rows))) {
        return step;
      }
      pending = step;
      int count = condition.select(rows);
      pending = null;
      if (count == rows.size()) {
        return step;
      }
      if (count > 0) {
        output.clear();
        output.gather(rows, condition.rows(), count);
        return new Step.Rows(output.batch());
      }
    }
  }
}
