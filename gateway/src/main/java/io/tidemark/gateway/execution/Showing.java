package io.tidemark.gateway.execution;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;

/** SHOW, which yields one row. */
final class Showing implements Execution {
  private Step next;

  Showing(String value) {
    BytesVector column = new BytesVector();
    column.add(value);
    next = new Step.Rows(new Batch(new Vector[] {column}, 1));
  }

  @Override
  public Step next() {
    Step step = next;
    next = Step.DONE;
    return step;
  }

  @Override
  public String tag(long rowsSent) {
    return "SHOW";
  }
}
