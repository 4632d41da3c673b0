package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Cuts batches whose strings are long. The rows of a batch may share one string, as a constant's
 * do, and so may the columns of a row, but whatever copies or sends them pays for each.
 */
public final class Rebatch implements RowSource {
  private final OperatorContext execution;
  private final RowSource input;

  private final RowBuffer piece;
  private @Nullable Batch current;
  private int row;

  public Rebatch(OperatorContext execution, RowSource input, Shape shape) {
    this.execution = execution;
    this.input = input;

    this.piece = new RowBuffer(shape);
  }

  @Override
  public void open() {
    current = null;
    input.open();
  }

  @Override
  public Step next() {
    if (current == null) {
      Step step = input.next();
      if (!(step instanceof Step.Rows(Batch rows))) {
        return step;
      }
      current = rows;
      row = 0;
    }
    int end = endOfPiece(current, row);
    if (row == 0 && end == current.size()) {
      Step whole = new Step.Rows(current);
      current = null;
      return whole;
    }
    piece.clear();
    piece.addRange(current, row, end);
    row = end;
    current = end == current.size() ? null : current;
    return new Step.Rows(piece.batch());
  }

  private int endOfPiece(Batch rows, int from) {
    int end = from;
    for (long bytes = 0; end < rows.size() && bytes < BATCH_BYTES; end++) {
      long rowBytes = piece.stringBytes(rows, end);
      if (rowBytes > BATCH_BYTES) {
        execution.memory().checkFits(rowBytes);
      }
      bytes += rowBytes;
      execution.countMade(rowBytes);
    }
    return end;
  }
}
