package io.tidemark.query.planning;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;

/** Answers EXPLAIN. */
public final class Explanations {
  private Explanations() {}

  /** Returns a query whose rows are the lines of the explanation. */
  public static Statement.Query of(Statement.Explain explain, Catalog catalog) {
    List<String> lines =
        switch (explain) {
          case Statement.ExplainQuery(Rel plan) -> PlannedQuery.explain(plan, catalog);
          case Statement.ExplainView(Relation.View view) -> ViewExplanation.of(view, catalog);
        };
    List<List<Expr>> rows =
        lines.stream().map(line -> List.<Expr>of(new Expr.Literal(line, SqlType.TEXT))).toList();
    return new Statement.Query(
        new Rel.Values(rows, List.of(SqlType.TEXT)),
        List.of(new Column("QUERY PLAN", SqlType.TEXT)));
  }
}
