package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Relation;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the pairs for which a join's condition fails, and finds those that are in doubt. */
final class PairErrors implements JoinOperator.FailedPairs {
  private final Relation view;
  private final List<SqlType> types;
  private final ErrorLog errors;
  private final @Nullable DoubtfulRetractions doubts;

  PairErrors(Relation view, OperatorNode.Joining node, ErrorLog errors) {
    this.view = view;
    this.errors = errors;
    types = node.inputs().stream().flatMap(side -> side.types().stream()).toList();
    Expr condition = node.join().condition();
    doubts =
        condition != null && DoubtfulRetractions.occurIn(view)
            ? new DoubtfulRetractions(
                view.id(), Pipeline.identity(types).filter(condition).select(List.of()), errors)
            : null;
  }

  @Override
  public void report(Batch pairs, int row, SqlException error) {
    errors.add(view.id(), error, () -> ErrorLog.describe(types, pairs, row), pairs.weight(row));
  }

  @Override
  public BitSet doubtful(Batch pairs) {
    return doubts == null ? new BitSet(0) : doubts.among(pairs);
  }
}
