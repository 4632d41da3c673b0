package io.tidemark.sql.bind.statement;

import com.google.common.collect.MapMaker;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Parameters;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.WrittenTimes;
import io.tidemark.sql.bind.query.QueryBinder;
import io.tidemark.sql.bind.scalar.FunctionBody;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Binds the text of a view or a function again, to find its {@link WrittenTimes}. */
final class StoredTimes {
  /**
   * Each query for one view's text writes those of all. A definition is made anew when one that it
   * reads changes, so its identity is the key.
   */
  private static final Map<Definition, Optional<WrittenTimes.Findings>> KNOWN =
      new MapMaker().weakKeys().makeMap();

  private StoredTimes() {}

  /** Returns nothing for a text that only an earlier release accepted. */
  static Optional<WrittenTimes.Findings> of(Relation.Derived relation, Catalog catalog) {
    return KNOWN.computeIfAbsent(relation.definition(), _ -> find(relation, catalog));
  }

  private static Optional<WrittenTimes.Findings> find(Relation.Derived relation, Catalog catalog) {
    Definition definition = relation.definition();
    try {
      DefinitionContext statement = Replacements.parse(definition);
      Binding binding = new Binding(catalog, new Parameters(List.of()), statement, definition);
      WrittenTimes times = binding.typing().watchTimes();
      if (relation instanceof Relation.SqlFunction function) {
        List<Expr> anything = List.copyOf(binding.ids().next(function.types()));
        var _ = FunctionBody.of(function).bind(function, anything, binding);
      } else {
        var _ = new QueryBinder(binding).bind(ViewBinder.queryOf(statement), Scope.ROOT);
      }
      return Optional.of(times.findings());
    } catch (SqlException | InvariantViolation _) {
      // The other texts must still be shown.
      return Optional.empty();
    }
  }
}
