package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Parameters;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.bind.query.QueryBinder;
import io.tidemark.sql.grammar.SqlParser.CopyContext;
import io.tidemark.sql.grammar.SqlParser.CreateTableAsContext;
import io.tidemark.sql.grammar.SqlParser.DeclareContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.ExplainContext;
import io.tidemark.sql.grammar.SqlParser.LockContext;
import io.tidemark.sql.grammar.SqlParser.PrepareContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.SessionContext;
import io.tidemark.sql.grammar.SqlParser.ShowCreateContext;
import io.tidemark.sql.grammar.SqlParser.StatementContext;
import io.tidemark.sql.grammar.SqlParser.SubscribeContext;
import io.tidemark.sql.grammar.SqlParser.WriteContext;
import io.tidemark.sql.optimize.Optimizer;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.CatalogType;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** Binds any statement. */
public final class StatementBinder {
  private StatementBinder() {}

  /** {@code script} is the text that the statement was parsed from. */
  public static BoundStatement bind(
      StatementContext statement,
      String script,
      Catalog catalog,
      Parameters parameters,
      Outlook outlook) {
    ParserRuleContext rule = statement.getChild(ParserRuleContext.class, 0);
    if (rule instanceof PrepareContext prepare) {
      return prepared(prepare, script, catalog, outlook);
    }
    ParserRuleContext subject =
        rule instanceof ExplainContext ? rule.getChild(ParserRuleContext.class, 0) : rule;
    Binding binding =
        new Binding(catalog, parameters, subject, ViewBinder.outlookOf(subject, outlook));
    binding.catalogTerms().findTimesWith(text -> StoredTimes.of(text, catalog));
    binding.setScript(script);
    if (rule instanceof CreateTableAsContext create) {
      return FilledTables.bind(create, binding, parameters);
    }
    Statement bound = bind(rule, script, binding);
    Returning returning =
        rule instanceof WriteContext write ? new WriteBinder(binding).returning(write) : null;
    // A view that is made of a marked text is refused when it is read.
    if (!(rule instanceof DefinitionContext)) {
      binding.inputs().refuseMarkedTexts();
    }
    if (bound instanceof Statement.Drop drop) {
      SinkBinder.warnOfPaused(drop, binding);
    }
    Effects.requireKept(binding.typing().effects(), bound);
    return new BoundStatement(
        bound,
        parameters.types(),
        binding.named(),
        List.copyOf(binding.warnings()),
        null,
        returning,
        binding.asksForRights());
  }

  /** Checks the statement and finds its types. Each EXECUTE plans it as if it had been sent. */
  private static BoundStatement prepared(
      PrepareContext prepare, String script, Catalog catalog, Outlook outlook) {
    String sql =
        ScriptParser.sourceOf(prepare.query() != null ? prepare.query() : prepare.write(), script);
    List<SqlType> declared =
        prepare.type().stream()
            .map(type ->
                type.getText().matches("(pg_catalog\\.)?oid")
                    ? CatalogType.OID.type()
                    : TypeBinder.bind(type))
            // PostgreSQL ignores the lengths and precisions of parameters.
            .map(type -> type.isPadded() ? SqlType.TRIMMED : Typing.withoutModifiers(type))
            .toList();
    BoundStatement inner =
        bind(ScriptParser.parse(sql).getFirst(), sql, catalog, new Parameters(declared), outlook);
    List<Column> columns =
        inner.statement() instanceof Statement.Query query
            ? query.columns()
            : inner.returning() == null ? null : inner.returning().columns();
    return new BoundStatement(
        new SessionStatement.Prepare(
            prepare.name().getText(), sql, inner.parameterTypes(), columns),
        List.of(),
        inner.named(),
        List.of(),
        null,
        null,
        false);
  }

  private static Statement bind(ParserRuleContext rule, String script, Binding binding) {
    return switch (rule) {
      case QueryContext query -> query(query, binding);
      case DefinitionContext definition -> DefinitionBinder.bind(definition, script, binding);
      case ExplainContext explain -> ExplainBinder.bind(explain, script, binding);
      case WriteContext write -> new WriteBinder(binding).bind(write);
      case CopyContext copy -> CopyBinder.bind(copy, script, binding);
      case SubscribeContext subscribe -> SubscribeBinder.bind(subscribe, script, binding, null);
      case ShowCreateContext show -> new ShowCreateBinder(binding).bind(show);
      case DeclareContext declare ->
          new Statement.Declare(
              declare.name().getText(), query(declare.query(), binding), declare.hold != null);
      case LockContext lock -> {
        lock.qualifiedName()
            .forEach(name -> {
              var _ = binding.relation(name);
            });
        yield new SessionStatement.Lock();
      }
      case SessionContext session -> SessionBinder.bind(session);
      default -> throw Errors.unknownRule(rule);
    };
  }

  static Statement.Query query(QueryContext query, Binding binding) {
    BoundQuery bound = new QueryBinder(binding).bind(query, Scope.ROOT).settled(binding.typing());
    if (!binding.typing().effects().isEmpty()) {
      bound.values().forEach(value -> Effects.findUnreached(value, binding.typing()::dropEffect));
    }
    List<Expr> shown = Expr.map(bound.values(), binding.catalogTerms()::named);
    return planned(new BoundQuery(bound.node(), OutputColumn.withValues(bound.outputs(), shown)));
  }

  static Statement.Query planned(BoundQuery query) {
    return new Statement.Query(
        Optimizer.optimize(query.node(), query.values()), query.description());
  }
}
