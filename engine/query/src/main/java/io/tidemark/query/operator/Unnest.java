package io.tidemark.query.operator;

import io.tidemark.dataflow.pipeline.Unnester;
import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;

/** Repeats each row for the elements of its arrays. */
public final class Unnest implements RowSource {
  private final OperatorContext execution;
  private final RowSource input;
  private final Unnester unnester;

  public Unnest(OperatorContext execution, RowSource input, Rel.Unnest plan, Shape shape) {
    this.execution = execution;
    this.input = input;
    unnester = new Unnester(plan, shape.needed());
  }

  @Override
  public void open() {
    unnester.begin(new Batch(new Vector[0], 0));
    input.open();
  }

  @Override
  public Step next() {
    while (!execution.shouldYield()) {
      Batch rows = unnester.next();
      if (rows != null) {
        execution.spend(rows.size());
        return new Step.Rows(rows);
      }
      Step step = input.next();
      if (!(step instanceof Step.Rows(Batch more))) {
        return step;
      }
      unnester.begin(more);
      execution.spend(more.size());
    }
    return OperatorContext.YIELD;
  }
}
