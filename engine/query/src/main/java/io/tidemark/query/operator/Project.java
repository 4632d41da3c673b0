package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.List;

/** Computes those of a list of expressions that are needed. */
public final class Project implements RowSource {
  private final RowSource input;
  private final int[] needed;
  private final Formula formula;
  private final Vector[] output;

  public Project(OperatorContext execution, RowSource input, List<Expr> expressions, Shape shape) {
    this.input = input;
    this.needed = shape.needed().stream().toArray();
    this.formula =
        new Formula(execution, shape.needed().stream().mapToObj(expressions::get).toList());
    this.output = Batch.vectorsOf(shape.types());
  }

  @Override
  public void open() {
    input.open();
  }

  @Override
  public Step next() {
    Step step = input.next();
    if (!(step instanceof Step.Rows(Batch rows))) {
      return step;
    }
    Vector[] results = formula.evaluate(rows);
    for (int i = 0; i < needed.length; i++) {
      output[needed[i]] = results[i];
    }
    return new Step.Rows(new Batch(output, rows.size(), rows.weights()));
  }
}
