package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.grammar.SqlParser.CreateViewContext;
import io.tidemark.sql.grammar.SqlParser.ExplainContext;
import io.tidemark.types.SqlException;
import org.antlr.v4.runtime.ParserRuleContext;

/** Binds EXPLAIN. */
final class ExplainBinder {
  private ExplainBinder() {}

  static Statement bind(ExplainContext explain, String script, Binding binding) {
    ParserRuleContext subject = explain.getChild(ParserRuleContext.class, 0);
    if (explain.query() != null) {
      Statement.Query query = StatementBinder.query(explain.query(), binding);
      return explain.analyzes == null
          ? new Statement.ExplainQuery(query.plan())
          : new Statement.ExplainAnalyze(query);
    }
    if (explain.qualifiedName() != null) {
      Relation relation = binding.relation(explain.qualifiedName());
      ObjectKind.MATERIALIZED_VIEW.require(relation);
      return new Statement.ExplainView((Relation.View) relation);
    }
    if (subject instanceof CreateViewContext create) {
      return new Statement.ExplainView((Relation.View) ViewBinder.bind(create, script, binding));
    }
    throw SqlException.unsupported("EXPLAIN of this statement");
  }
}
