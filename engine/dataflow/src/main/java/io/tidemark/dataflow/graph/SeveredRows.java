package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import java.util.List;

/**
 * Stands for an input that a kept aggregate had in an earlier version of the view, and gets no more
 * rows from. The mark is a condition that never holds, in a spelling that the planner never writes.
 * It also tells whether those rows could be retracted, on which the aggregate's format depends.
 */
public final class SeveredRows {
  private static final Expr APPENDED = new Expr.Literal("no", SqlType.BOOLEAN);
  private static final Expr RETRACTABLE = new Expr.Literal("off", SqlType.BOOLEAN);

  private SeveredRows() {}

  public static Rel of(List<SqlType> types, boolean retractable) {
    return new Rel.Filter(new Rel.Values(List.of(), types), retractable ? RETRACTABLE : APPENDED);
  }

  public static boolean are(Rel rel) {
    return rel instanceof Rel.Filter(Rel.Values _, Expr condition) && isMark(condition);
  }

  public static boolean are(Edge edge) {
    return edge.origin() instanceof Edge.Once
        && edge.pipeline().expressions().limit(1).anyMatch(SeveredRows::isMark);
  }

  public static Edge edge(Rel severed) {
    Expr mark = ((Rel.Filter) severed).condition();
    return new Edge(
        new Edge.Once(),
        new Traits(new Distribution.Scattered(), null, mark.equals(RETRACTABLE)),
        Pipeline.identity(List.of())
            .filter(mark)
            .project(severed.types().stream().map(ExprTrees::nullOf).toList()));
  }

  private static boolean isMark(Expr condition) {
    return condition.equals(APPENDED) || condition.equals(RETRACTABLE);
  }
}
