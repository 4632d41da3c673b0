package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;

/** Passes each row as often as one of its columns says. */
public record Repeat(RowSource input, int timesColumn) implements RowSource {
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
    try {
      return new Step.Rows(rows.repeated(timesColumn));
    } catch (ArithmeticException _) {
      throw RowCounts.outOfRange();
    }
  }
}
