package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;

/** Runs an edge: takes its origin's rows, and sends records to the node at its end. */
abstract sealed class Sender permits RowSender, GroupSender {
  final PipelineRunner runner;

  private final RelationId view;
  private final Pipeline pipeline;
  private final ErrorLog errors;

  Sender(RelationId view, Pipeline pipeline, ErrorLog errors) {
    this.view = view;
    this.pipeline = pipeline;
    this.errors = errors;
    runner = new PipelineRunner(pipeline);
  }

  abstract void accept(Batch rows);

  /** Takes a row that has an error in place of its values. The view cannot be right without it. */
  void acceptFailed(RowReader.FailedRow row, long weight) {
    errors.add(view, row.error(), row::key, weight);
  }

  final void fail(Batch rows, int row, SqlException error) {
    errors.add(view, error, () -> describe(rows, row), rows.weight(row));
  }

  private String describe(Batch rows, int row) {
    return ErrorLog.describe(
        pipeline.inputTypes(),
        rows,
        row,
        pipeline.columnsRead().stream().filter(column -> rows.column(column).size > row).toArray());
  }
}
