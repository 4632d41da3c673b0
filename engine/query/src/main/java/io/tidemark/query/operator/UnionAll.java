package io.tidemark.query.operator;

import io.tidemark.query.Step;
import java.util.List;

/** UNION ALL: the rows of one input after another. */
public final class UnionAll implements RowSource {
  private final List<RowSource> inputs;
  private int current;

  public UnionAll(List<RowSource> inputs) {
    this.inputs = inputs;
  }

  @Override
  public void open() {
    current = 0;
    inputs.getFirst().open();
  }

  @Override
  public Step next() {
    Step step = inputs.get(current).next();
    while (step instanceof Step.Done && current + 1 < inputs.size()) {
      RowSource input = inputs.get(current + 1);
      input.open();
      current++;
      step = input.next();
    }
    return step;
  }
}
