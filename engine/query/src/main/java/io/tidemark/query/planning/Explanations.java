package io.tidemark.query.planning;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.function.LongSupplier;

/** Answers EXPLAIN. */
public final class Explanations {
  public static final List<Column> COLUMNS = List.of(new Column("QUERY PLAN", SqlType.TEXT));

  private Explanations() {}

  /** Prepares a query to yield, in place of its rows, what each of its operators has done. */
  public static PreparedQuery analysis(Statement.Query query, Catalog catalog, LongSupplier nanos) {
    return new PlannedQuery(query.plan(), catalog, nanos);
  }

  /** Returns a query whose rows are the lines of the explanation. */
  public static Statement.Query of(Statement.Explain explain, Catalog catalog) {
    List<String> lines =
        switch (explain) {
          case Statement.ExplainQuery(Rel plan) -> PlannedQuery.explain(plan, catalog);
          case Statement.ExplainAnalyze _ -> throw new IllegalArgumentException("it has to be run");
          case Statement.ExplainView(Relation.View view) -> ViewExplanation.of(view, catalog);
        };
    List<List<Expr>> rows =
        lines.stream().map(line -> List.<Expr>of(new Expr.Literal(line, SqlType.TEXT))).toList();
    return new Statement.Query(new Rel.Values(rows, List.of(SqlType.TEXT)), COLUMNS);
  }
}
