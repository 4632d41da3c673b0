package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes a window of its input. Its output has no weights: a repeated row is written out. */
public final class Slice implements RowSource {
  private final OperatorContext execution;
  private final RowSource input;
  private final Supplier<RowWindow> window;
  private final RowBuffer output;
  private long toSkip;
  private long toPass;
  private @Nullable Batch current;
  private int row;
  private long copiesTaken;

  public Slice(
      OperatorContext execution, RowSource input, Supplier<RowWindow> window, Shape shape) {
    this.execution = execution;
    this.input = input;
    this.window = window;
    this.output = new RowBuffer(shape);
  }

  @Override
  public void open() {
    RowWindow bounds = window.get();
    toSkip = bounds.offset();
    toPass = bounds.limit();
    current = null;
    input.open();
  }

  @Override
  public Step next() {
    while (toPass > 0) {
      if (current == null) {
        Step step = input.next();
        if (!(step instanceof Step.Rows(Batch rows))) {
          return step;
        }
        if (toSkip == 0 && rows.size() <= toPass && rows.weights() == null) {
          toPass -= rows.size();
          return step;
        }
        current = rows;
        row = 0;
        copiesTaken = 0;
      } else if (execution.shouldYield()) {
        return OperatorContext.YIELD;
      }
      copyFrom(current);
      if (output.size() > 0) {
        return new Step.Rows(output.batch());
      }
    }
    return Step.DONE;
  }

  private void copyFrom(Batch rows) {
    output.clear();
    long bytes = 0;
    while (row < rows.size() && toPass > 0 && output.size() < BATCH_ROWS && bytes < BATCH_BYTES) {
      long skipped = Math.min(toSkip, rows.weight(row) - copiesTaken);
      toSkip -= skipped;
      copiesTaken += skipped;
      if (copiesTaken < rows.weight(row)) {
        output.add(rows, row, 1);
        bytes += output.stringBytes(rows, row);
        copiesTaken++;
        toPass--;
      }
      if (copiesTaken == rows.weight(row)) {
        row++;
        copiesTaken = 0;
      }
    }
    execution.spend(output.size());
    if (row == rows.size()) {
      current = null;
    }
  }
}
