package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Output;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.query.QueryBinder;
import io.tidemark.sql.grammar.SqlParser.AlterSourceContext;
import io.tidemark.sql.grammar.SqlParser.CreateSourceContext;
import io.tidemark.sql.grammar.SqlParser.CreateTableContext;
import io.tidemark.sql.grammar.SqlParser.CreateViewContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.DropContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.WithOptionsContext;
import io.tidemark.sql.logical.Node;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds CREATE, DROP and ALTER. Whether a name is free or exists is for a coordinator to say. */
final class DefinitionBinder {
  private static final RelationId UNASSIGNED = new RelationId(0);

  private DefinitionBinder() {}

  static Statement bind(DefinitionContext definition, String script, Binding binding) {
    return switch (definition) {
      case CreateSourceContext create ->
          new Statement.Create(source(create), create.ifNotExists() != null, false);
      case CreateTableContext create ->
          new Statement.Create(table(create), create.ifNotExists() != null, false);
      case CreateViewContext create -> {
        if (create.ifNotExists() != null && create.replace != null) {
          throw Errors.syntax("OR REPLACE and IF NOT EXISTS cannot be used together");
        }
        yield new Statement.Create(
            view(create, script, binding), create.ifNotExists() != null, create.replace != null);
      }
      case DropContext drop -> drop(drop);
      case AlterSourceContext alter ->
          new Statement.PauseSource(userName(alter.qualifiedName()), alter.pause != null);
      default -> throw Errors.unknownRule(definition);
    };
  }

  private static Relation source(CreateSourceContext create) {
    TableElements elements = new TableElements(create.tableElements());
    if (!elements.primaryKey().containsAll(elements.notNull())) {
      throw SqlException.unsupported("NOT NULL on a column of a source");
    }
    return new Relation.Source(
        UNASSIGNED,
        userName(create.qualifiedName()),
        elements.columns(),
        elements.primaryKey(),
        Options.of(create.withOptions()),
        false);
  }

  private static Relation table(CreateTableContext create) {
    refuseOptions(create.withOptions(), "table");
    TableElements elements = new TableElements(create.tableElements());
    return new Relation.Table(
        UNASSIGNED,
        userName(create.qualifiedName()),
        elements.columns(),
        elements.primaryKey(),
        elements.notNull());
  }

  private static Relation view(CreateViewContext create, String script, Binding binding) {
    refuseOptions(create.withOptions(), "view");
    String name = userName(create.qualifiedName());
    BoundQuery bound =
        new QueryBinder(binding).bind(create.query(), Scope.ROOT).settled(binding.typing());
    List<String> columnNames = Names.of(create.nameList());
    if (columnNames.size() > bound.outputs().size()) {
      throw Errors.syntax("too many column names were specified");
    }
    List<Output> outputs = Output.renamed(bound.outputs(), columnNames, name);
    Names.requireDistinct(outputs.stream().map(Output::name).toList());
    Statement.Query query = StatementBinder.planned(new BoundQuery(bound.node(), outputs));
    refuseUnboundedRankings(query.plan());
    return new Relation.View(
        UNASSIGNED,
        name,
        query.columns(),
        ScriptParser.sourceOf(create.query(), script),
        query.plan(),
        Map.of(),
        false);
  }

  /** One new row could renumber all others. */
  private static void refuseUnboundedRankings(Rel plan) {
    if (plan instanceof Rel.TopN top && top.emitsPlace() && top.limit() == Node.Rank.UNBOUNDED) {
      throw SqlException.unsupported(
          "a window function without a filter such as place <= 10, in a materialized view,");
    }
    plan.inputs().forEach(DefinitionBinder::refuseUnboundedRankings);
  }

  private static void refuseOptions(@Nullable WithOptionsContext with, String kind) {
    Set<String> names = Options.of(with).keySet();
    if (!names.isEmpty()) {
      throw SqlException.unsupported("the " + kind + " option " + String.join(", ", names));
    }
  }

  private static Statement drop(DropContext drop) {
    Statement.ObjectKind kind =
        switch (drop.kind.getText()) {
          case "source" -> Statement.ObjectKind.SOURCE;
          case "table" -> Statement.ObjectKind.TABLE;
          default -> Statement.ObjectKind.MATERIALIZED_VIEW;
        };
    List<String> names =
        drop.qualifiedName().stream().map(DefinitionBinder::userName).distinct().toList();
    return new Statement.Drop(kind, names, drop.exists != null, drop.cascade != null);
  }

  /** Returns the name of a relation that users may define, which lies in the schema public. */
  private static String userName(QualifiedNameContext written) {
    String name = Names.relation(written);
    if (name.startsWith("tidemark.") || name.startsWith("pg_catalog.")) {
      throw Errors.of(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"%s\" is in a system schema", name);
    }
    List<String> parts = Names.parts(written);
    if (!name.equals(parts.getLast())) {
      throw Errors.of(
          SqlState.INVALID_SCHEMA_NAME,
          "schema \"%s\" does not exist",
          parts.get(parts.size() - 2));
    }
    return name;
  }
}
