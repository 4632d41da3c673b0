package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes those of a list of expressions that are needed. */
public final class Project implements RowSource {
  private final RowSource input;
  private final int[] needed;
  private final Formula formula;
  private final Vector[] output;

  /** The input's last rows, if their evaluation was interrupted. */
  private @Nullable Step pending;

  public Project(OperatorContext execution, RowSource input, List<Expr> expressions, Shape shape) {
    this.input = input;
    this.needed = shape.needed().stream().toArray();
    this.formula =
        new Formula(execution, shape.needed().stream().mapToObj(expressions::get).toList());
    this.output = Batch.vectorsOf(shape.types());
  }

  @Override
  public void open() {
    pending = null;
    input.open();
  }

  @Override
  public Step next() {
    Step step = pending == null ? input.next() : pending;
    if (!(step instanceof Step.Rows(Batch rows))) {
      return step;
    }
    pending = step;
    Vector[] results = formula.evaluate(rows);
    pending = null;
    for (int i = 0; i < needed.length; i++) {
      output[needed[i]] = results[i];
    }
    return new Step.Rows(new Batch(output, rows.size(), rows.weights()));
  }
}
