package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;

/** Counts the pairs for which a join's condition fails. */
public final class PairErrors implements JoinOperator.FailedPairs {
  private final Relation view;
  private final List<SqlType> types;
  private final ErrorLog errors;

  public PairErrors(Relation view, OperatorNode.Joining node, ErrorLog errors) {
    this.view = view;
    this.errors = errors;
    types = node.inputs().stream().flatMap(side -> side.types().stream()).toList();
  }

  @Override
  public void report(Batch pairs, int row, SqlException error) {
    errors.add(view.id(), error, () -> ErrorLog.describe(types, pairs, row), pairs.weight(row));
  }
}
