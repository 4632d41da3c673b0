package io.tidemark.query.read;

import static io.tidemark.query.operator.RowSource.BATCH_ROWS;

import io.tidemark.dataflow.layout.RowDecoder;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.query.Step;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.Shape;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored rows that a read by key gathers for its next batch. */
final class FetchedRows {
  private static final int BYTES_PER_WORK_UNIT = 32;
  private static final int FULL_BYTES = 1 << 20;

  final BytesVector keys = new BytesVector();
  final BytesVector values = new BytesVector();

  private final OperatorContext execution;
  private final RowDecoder decoder;

  /** Starts at what a LIMIT wants, and grows in case a filter drops rows. */
  private int batchRows;

  private boolean undecoded;

  FetchedRows(OperatorContext execution, StoredLayout layout, Shape shape, List<Expr> conditions) {
    this.execution = execution;
    decoder = new FilteredDecoder(execution, layout, shape.needed(), conditions);
  }

  /** Begins a run that is likely to need so many rows. */
  void open(long wantedRows) {
    batchRows = Math.clamp(wantedRows, 1, BATCH_ROWS);
    undecoded = false;
  }

  /** Returns whether a view's formulas were interrupted, so that the rows must be decoded again. */
  boolean areUndecoded() {
    return undecoded;
  }

  int batchRows() {
    return batchRows;
  }

  boolean isFull() {
    return keys.size >= batchRows || keys.used + values.used >= FULL_BYTES;
  }

  boolean isEmpty() {
    return keys.size == 0;
  }

  void clear() {
    keys.clear();
    values.clear();
  }

  /** Returns the gathered rows, or null if none of them is there. */
  @Nullable Step decode() {
    execution.spend(keys.size + values.used / BYTES_PER_WORK_UNIT);
    batchRows = Math.min(2 * batchRows, BATCH_ROWS);
    undecoded = true;
    Batch rows = decoder.decode(keys, values);
    undecoded = false;
    return rows.size() == 0 ? null : new Step.Rows(rows);
  }
}
