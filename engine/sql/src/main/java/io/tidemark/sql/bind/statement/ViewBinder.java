package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.ViewTerms;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.query.QueryBinder;
import io.tidemark.sql.grammar.SqlParser.AlterViewContext;
import io.tidemark.sql.grammar.SqlParser.CreateFunctionContext;
import io.tidemark.sql.grammar.SqlParser.CreateIndexContext;
import io.tidemark.sql.grammar.SqlParser.CreatePlainViewContext;
import io.tidemark.sql.grammar.SqlParser.CreateViewContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.NameListContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.WithOptionsContext;
import io.tidemark.sql.optimize.Optimizer;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.text.Zone;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds the statements that define a relation in terms of others. */
final class ViewBinder {
  /** The option that takes the place of the session's zone. The definition keeps its value. */
  static final String TIME_ZONE = "time_zone";

  private ViewBinder() {}

  /** Returns the outlook with the zone that a statement names, if it does. */
  static Outlook outlookOf(ParserRuleContext statement, Outlook session) {
    String zone =
        statement instanceof CreateViewContext create
            ? Options.of(create.withOptions()).get(TIME_ZONE)
            : null;
    return zone == null
        ? session
        : new Outlook(Zone.ofSetting(zone), session.path(), session.actor(), session.only());
  }

  static Relation.Derived bind(DefinitionContext statement, String script, Binding binding) {
    String sql = ScriptParser.sourceOf(statement, script);
    return switch (statement) {
      case CreateViewContext create -> materialized(create, sql, binding);
      case CreatePlainViewContext create -> plain(create, sql, binding);
      case CreateFunctionContext create -> FunctionBinder.bind(create, sql, binding);
      case CreateIndexContext create -> IndexBinder.bind(create, sql, binding);
      default -> throw Errors.unknownRule(statement);
    };
  }

  /** Binds SET or RESET. The other options shape a view's state, so they need a replacement. */
  static Statement.Ddl alter(AlterViewContext alter, Binding binding) {
    Map<String, String> options =
        alter.label() == null
            ? ViewOptions.checked(Options.of(alter.option()))
            : Map.of(
                alter.label().getText(), ViewOptions.valueOf(alter.label().getText(), Map.of()));
    options.keySet().forEach(name -> ViewOptions.valueOf(name, options));
    return new Statement.AlterView(
        binding.names().existing(alter.qualifiedName()),
        alter.exists != null,
        ViewPriority.in(options).orElse(null),
        options.get(ViewOptions.SKEW));
  }

  /** Returns the query of a plain or materialized view. */
  static QueryContext queryOf(DefinitionContext view) {
    return view.getRuleContext(QueryContext.class, 0);
  }

  static Rel planOf(DefinitionContext view, Binding binding) {
    return query("", view.getRuleContext(NameListContext.class, 0), queryOf(view), binding).plan();
  }

  private static Relation.View materialized(CreateViewContext create, String sql, Binding binding) {
    Map<String, String> written = new LinkedHashMap<>(Options.of(create.withOptions()));
    written.remove(TIME_ZONE);
    Map<String, String> options = ViewOptions.checked(Collections.unmodifiableMap(written));
    QualifiedName name = Names.meanings(create.qualifiedName(), binding.inputs().path()).getFirst();
    binding.catalog().find(name).ifPresent(binding::noteReplaced);
    Statement.Query query = query(name.toString(), create.nameList(), create.query(), binding);
    ViewTerms.check(Rels.expressions(query.plan()));
    return new Relation.View(
        DefinitionBinder.UNASSIGNED,
        binding.headerFor(binding.names().toCreate(create.qualifiedName())),
        query.columns(),
        binding.inputs().definition(sql),
        query.plan(),
        create.emit == null ? options : ViewOptions.emittingOnClose(options),
        ViewPurpose.MATERIALIZED);
  }

  /** A replacement builds the materialized views above again, which may have to discard history. */
  static void allowOnlyDiscard(@Nullable WithOptionsContext with, String kind) {
    Map<String, String> options = Options.of(with);
    if (options.size() != 1 || !ViewOptions.discardHistory(options)) {
      DefinitionBinder.refuseOptions(with, kind);
    }
  }

  private static Relation.PlainView plain(
      CreatePlainViewContext create, String sql, Binding binding) {
    allowOnlyDiscard(create.withOptions(), "view");
    Statement.Query query =
        query(create.qualifiedName().getText(), create.nameList(), create.query(), binding);
    return new Relation.PlainView(
        DefinitionBinder.UNASSIGNED,
        binding.headerFor(binding.names().toCreate(create.qualifiedName())),
        query.columns(),
        binding.inputs().definition(sql),
        false);
  }

  private static Statement.Query query(
      String view, @Nullable NameListContext names, QueryContext query, Binding binding) {
    BoundQuery bound = new QueryBinder(binding).bind(query, Scope.ROOT).settled(binding.typing());
    List<String> columnNames = Names.of(names);
    if (columnNames.size() > bound.outputs().size()) {
      throw Errors.syntax("too many column names were specified");
    }
    List<OutputColumn> outputs = OutputColumn.renamed(bound.outputs(), columnNames, view);
    Names.requireDistinct(outputs.stream().map(OutputColumn::name).toList());
    Statement.Query planned =
        new Statement.Query(
            Optimizer.optimizeView(bound.node(), bound.values(), binding.ids()),
            new BoundQuery(bound.node(), outputs).description());
    binding.inputs().refuseLostColumns(planned.plan());
    // Only the finished plan tells a top-N from a ranking of all rows.
    return (Rels.hasWindow(planned.plan()) || Rels.collects(planned.plan()))
            && binding.noteWindows()
        ? query(view, names, query, binding)
        : planned;
  }
}
