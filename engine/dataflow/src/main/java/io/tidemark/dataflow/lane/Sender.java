package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.pipeline.PartialPipeline;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.dataflow.pipeline.SharedFilter;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import org.jspecify.annotations.Nullable;

/** Runs an edge: takes its origin's rows, and sends records to the node at its end. */
abstract sealed class Sender permits RowSender, GroupSender {
  final PipelineRunner runner;

  private final RelationId view;
  private final Pipeline pipeline;
  private final ErrorLog errors;
  private @Nullable PartialPipeline partial;

  Sender(RelationId view, Pipeline pipeline, ErrorLog errors) {
    this.view = view;
    this.pipeline = pipeline;
    this.errors = errors;
    runner = new PipelineRunner(pipeline);
  }

  final void accept(Batch rows) {
    send(rows, runner.run(rows));
  }

  final void accept(Batch rows, SharedFilter.Selection selection) {
    send(rows, runner.run(rows, selection));
  }

  /** Sends what the runner has just made of some rows, and deals with those that failed. */
  abstract void send(Batch rows, Batch output);

  /** Hears that all rows so far have been handed over. */
  void flushed() {}

  /** Takes a row that has an error in place of some values, unless the edge would drop it. */
  void acceptFailed(RowReader.FailedRow row, long weight) {
    PartialPipeline edge = partial == null ? new PartialPipeline(pipeline) : partial;
    partial = edge;
    Vector[] known = edge.run(row.known());
    if (known != null) {
      boolean exists = row.exists() && edge.surelyKept();
      sendFailed(new RowReader.FailedRow(row.error(), row.key(), known, 1, exists), weight);
    }
  }

  /** Takes what is known of a failed row of the output. The view cannot be right without it. */
  void sendFailed(RowReader.FailedRow row, long weight) {
    errors.add(view, row.error(), row::key, weight);
  }

  final void fail(Batch rows, int row, SqlException error) {
    errors.add(view, errors.blamingEvent(error, row), () -> describe(rows, row), rows.weight(row));
  }

  /** Counts a row of the input whose error is stored, and returns what to store. */
  final SqlException confine(Batch rows, RowFailure failure) {
    int row = failure.row();
    SqlException error = errors.blamingEvent(failure.error(), row);
    errors.addConfined(view, error, () -> describe(rows, row), rows.weight(row));
    return error;
  }

  final void confine(RowReader.FailedRow row, long weight) {
    errors.addConfined(view, row.error(), row::key, weight);
  }

  /** Returns a row of the input that fails on this edge. */
  final RowReader.FailedRow failed(Batch rows, RowFailure failure) {
    Batch one =
        new RowPicker(pipeline.inputTypes(), pipeline.columnsRead())
            .pick(rows, new int[] {failure.row()}, 1);
    return new RowReader.FailedRow(
        errors.blamingEvent(failure.error(), failure.row()),
        RowReader.FailedRow.shortened(describe(rows, failure.row())),
        one.columns(),
        1);
  }

  private String describe(Batch rows, int row) {
    return ErrorLog.describe(
        pipeline.inputTypes(),
        rows,
        row,
        pipeline.columnsRead().stream().filter(column -> rows.column(column).size > row).toArray());
  }
}
