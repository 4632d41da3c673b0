package io.tidemark.dataflow.pipeline;

import io.tidemark.types.SqlException;

/** The error that keeps one row of a batch from having a result. */
public record RowFailure(int row, SqlException error) {}
