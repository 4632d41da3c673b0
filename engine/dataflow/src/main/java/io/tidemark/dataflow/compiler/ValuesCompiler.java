package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.rewrite.ListedConstants;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;

/**
 * Compiles constant rows. An edge has its own routes, buffers and copy of all formulas above it,
 * which is kilobytes, so only a few rows get one each.
 */
record ValuesCompiler(ViewCompiler compiler) {
  private static final int MAX_EDGES = 32;
  private static final int MAX_UNLISTED_ROWS = 512;

  private static final Edge ONCE =
      new Edge(
          new Edge.Once(),
          new Traits(Distribution.singleton(), List.of(), false),
          Pipeline.identity(List.of()));

  List<Edge> edges(Rel.Values values) {
    if (values.rows().isEmpty()) {
      List<Expr> nulls = values.types().stream().map(ExprTrees::nullOf).toList();
      return List.of(
          ONCE.with(row -> row.filter(ExprTrees.nullOf(SqlType.BOOLEAN)).project(nulls)));
    }
    boolean lists =
        values.rows().size() > MAX_EDGES && compiler.uses(Optimization.LISTED_CONSTANTS);
    List<Edge> edges = new ArrayList<>();
    List<List<Expr>> listed = new ArrayList<>();
    ListedConstants room = new ListedConstants();
    for (List<Expr> row : values.rows()) {
      if (lists && room.add(row)) {
        listed.add(row);
      } else if (lists && edges.size() == MAX_UNLISTED_ROWS) {
        throw new SqlException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "materialized view is too complex: over %d of its constant rows fail, read the time or compute long values; put them into a table"
                .formatted(MAX_UNLISTED_ROWS));
      } else {
        edges.add(ONCE.with(empty -> empty.project(row)));
      }
    }
    if (!listed.isEmpty()) {
      edges.add(compiler.expanding(List.of(ONCE), new Rel.Values(listed, values.types())));
    }
    return edges;
  }
}
