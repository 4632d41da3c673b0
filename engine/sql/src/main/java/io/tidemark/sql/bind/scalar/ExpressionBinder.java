package io.tidemark.sql.bind.scalar;

import com.google.common.primitives.Longs;
import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.References;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.Subscripts;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.bind.catalog.SetFunctions;
import io.tidemark.sql.grammar.SqlParser;
import io.tidemark.sql.grammar.SqlParser.ArrayContext;
import io.tidemark.sql.grammar.SqlParser.ArraySubqueryContext;
import io.tidemark.sql.grammar.SqlParser.AtTimeZoneContext;
import io.tidemark.sql.grammar.SqlParser.AtomContext;
import io.tidemark.sql.grammar.SqlParser.CaseContext;
import io.tidemark.sql.grammar.SqlParser.CastCallContext;
import io.tidemark.sql.grammar.SqlParser.CellContext;
import io.tidemark.sql.grammar.SqlParser.CollateContext;
import io.tidemark.sql.grammar.SqlParser.ColumnContext;
import io.tidemark.sql.grammar.SqlParser.ConjunctionContext;
import io.tidemark.sql.grammar.SqlParser.ConstantContext;
import io.tidemark.sql.grammar.SqlParser.ExistsContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionsContext;
import io.tidemark.sql.grammar.SqlParser.InfixContext;
import io.tidemark.sql.grammar.SqlParser.IntervalLiteralContext;
import io.tidemark.sql.grammar.SqlParser.LiteralContext;
import io.tidemark.sql.grammar.SqlParser.ParenthesizedContext;
import io.tidemark.sql.grammar.SqlParser.PrefixContext;
import io.tidemark.sql.grammar.SqlParser.PrimaryContext;
import io.tidemark.sql.grammar.SqlParser.QueryContext;
import io.tidemark.sql.grammar.SqlParser.ScalarSubqueryContext;
import io.tidemark.sql.grammar.SqlParser.SubscriptContext;
import io.tidemark.sql.grammar.SqlParser.TypeContext;
import io.tidemark.sql.grammar.SqlParser.TypecastContext;
import io.tidemark.sql.grammar.SqlParser.TypedLiteralContext;
import io.tidemark.sql.grammar.SqlParser.ValueContext;
import io.tidemark.sql.grammar.SqlParser.WhenContext;
import io.tidemark.sql.grammar.SqlParser.WholeRowContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.syntax.NumberLiterals;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause. */
public final class ExpressionBinder {
  private final Binding binding;
  private final Typing typing;
  private final Scope scope;
  private final Clause clause;
  private final BiFunction<QueryContext, Scope, BoundQuery> queries;

  /** {@code queries} binds a subquery in a scope. */
  public ExpressionBinder(
      Binding binding,
      Scope scope,
      Clause clause,
      BiFunction<QueryContext, Scope, BoundQuery> queries) {
    this.binding = binding;
    this.typing = binding.typing();
    this.scope = scope;
    this.clause = clause;
    this.queries = queries;
  }

  public ExpressionBinder in(Clause other) {
    return new ExpressionBinder(binding, scope, other, queries);
  }

  /** Binds an expression that must be boolean. */
  public Expr condition(ExpressionContext expression) {
    return typing.condition(bind(expression), clause.name());
  }

  public Expr bind(ExpressionContext expression) {
    return connect(expression.conjunction(), this::bind, "OR", Exprs::or);
  }

  public List<Expr> bind(@Nullable ExpressionsContext list) {
    return list == null ? List.of() : list.expression().stream().map(this::bind).toList();
  }

  /** Binds a value of VALUES or SET, or returns nothing for DEFAULT. */
  public Optional<Expr> bind(CellContext cell) {
    if (cell.constant() != null) {
      binding.countNodes(1);
      return Optional.of(bind(cell.constant()));
    }
    return Optional.ofNullable(cell.expression()).map(this::bind);
  }

  private Expr bind(ConjunctionContext conjunction) {
    return connect(conjunction.predicate(), new PredicateBinder(this)::bind, "AND", Exprs::and);
  }

  private <T> Expr connect(
      List<T> terms, Function<T, Expr> bind, String name, Function<List<Expr>, Expr> combine) {
    if (terms.size() == 1) {
      return bind.apply(terms.getFirst());
    }
    return written(
        combine.apply(terms.stream().map(t -> typing.condition(bind.apply(t), name)).toList()));
  }

  /** Notes a value that may stand for a key of GROUP BY. No part of a function's body does. */
  Expr written(Expr value) {
    return clause.equals(Clause.FUNCTION) ? value : binding.noteWritten(value);
  }

  Expr bind(ValueContext value) {
    binding.countNodes(1);
    Expr bound =
        switch (value) {
          case AtomContext atom -> bind(atom.primary());
          case TypecastContext cast -> cast(() -> bind(cast.value()), cast.value(), cast.type());
          case PrefixContext prefix ->
              Shapes.signedNumber(prefix)
                  .map(this::number)
                  .orElseGet(() -> typing.call(prefix.operator.getText(), bind(prefix.value())));
          case InfixContext infix ->
              binding
                  .catalogTerms()
                  .infix(infix.operator.getText(), bind(infix.value(0)), bind(infix.value(1)));
          case AtTimeZoneContext at ->
              new CallBinder(this).atTimeZone(bind(at.value(0)), bind(at.value(1)));
          case CollateContext collate -> collate(collate);
          default -> throw Errors.unknownRule(value);
        };
    return written(bound);
  }

  public Expr bind(PrimaryContext primary) {
    return switch (primary) {
      case LiteralContext literal -> bind(literal.constant());
      case ColumnContext column ->
          binding.noteColumn(new References(binding, scope).column(column.qualifiedName()));
      case WholeRowContext _ -> throw SqlException.unsupported("a whole-row reference");
      case IntervalLiteralContext interval -> interval(interval);
      case TypedLiteralContext typed ->
          typing.cast(
              typing.string(typed.STRING().getSymbol(), typed), TypeBinder.bind(typed.typeName()));
      case ParenthesizedContext parenthesized -> parenthesized(parenthesized);
      case CastCallContext cast ->
          cast(() -> bind(cast.expression()), cast.expression(), cast.type());
      case CaseContext choice -> choice(choice);
      case ArrayContext array -> {
        if (array.expressions() == null) {
          throw Errors.of(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        yield typing.call("array", bind(array.expressions()));
      }
      case SubscriptContext subscript -> {
        Expr array = bind(subscript.primary());
        Expr index = bind(subscript.expression());
        yield new Collecting(binding)
            .firstOf(array, index, clause.aggregates())
            .or(() -> binding.catalogTerms().character(array, index))
            .orElseGet(() -> Subscripts.subscript(array, index, typing));
      }
      case ArraySubqueryContext array -> new Collecting(binding).array(singleColumn(array.query()));
      case ExistsContext exists ->
          binding
              .subqueries()
              .written(
                  exists.query(), binding.subqueries().exists(subquery(exists.query()).node()));
      case ScalarSubqueryContext scalar -> {
        BoundQuery query = singleColumn(scalar.query());
        binding.nameSubquery(scalar.query(), query.outputs().getFirst().name());
        Expr value = binding.subqueries().scalar(query.node(), query.columns().getFirst());
        yield binding.subqueries().written(scalar.query(), value);
      }
      default -> new CallBinder(this).bind(primary);
    };
  }

  private Expr bind(ConstantContext constant) {
    Token token = constant.getStart();
    return switch (token.getType()) {
      case SqlParser.STRING -> typing.string(token, constant);
      case SqlParser.NUMBER -> number(token.getText());
      case SqlParser.PARAMETER -> parameter(token.getText());
      default ->
          token.getText().equals("null")
              ? Exprs.nullOf(SqlType.UNKNOWN)
              : Exprs.bool(token.getText().equals("true"));
    };
  }

  private Expr parameter(String token) {
    if (clause.equals(Clause.FUNCTION)) {
      return Namespace.find(scope.names().columns(), FunctionBody.nameOfParameter(token))
          .orElseThrow(
              () -> Errors.of(SqlState.UNDEFINED_PARAMETER, "there is no parameter %s", token))
          .value();
    }
    if (binding.definesView()) {
      throw SqlException.unsupported("a parameter in a materialized view");
    }
    return typing.parameter(token);
  }

  static Expr quoted(String text) {
    return new Expr.Literal(text, SqlType.UNKNOWN);
  }

  private Expr number(String text) {
    return typing.implicit(quoted(text), NumberLiterals.typeOf(text));
  }

  private Expr interval(IntervalLiteralContext interval) {
    String text = interval.STRING().getText();
    if (interval.intervalUnit() == null) {
      return typing.implicit(
          typing.string(interval.STRING().getSymbol(), interval), SqlType.INTERVAL);
    }
    if (Longs.tryParse(text) == null) {
      throw SqlException.unsupported("an interval field after anything but a whole number");
    }
    return Typing.literal(text + " " + interval.intervalUnit().getText(), SqlType.INTERVAL);
  }

  private Expr parenthesized(ParenthesizedContext parenthesized) {
    List<ExpressionContext> items = parenthesized.expressions().expression();
    if (items.size() > 1) {
      throw SqlException.unsupported("a row constructor");
    }
    Expr value = bind(items.getFirst());
    return parenthesized.field == null
        ? value
        : SetFunctions.field(value, parenthesized.field.getText(), binding);
  }

  /** A cast of ARRAY[...] applies to each element, which is how an empty one gets a type. */
  private Expr cast(Supplier<Expr> operand, ParserRuleContext written, TypeContext typeName) {
    SqlType type = binding.catalogTerms().type(typeName).orElseGet(() -> TypeBinder.bind(typeName));
    SqlType element = type.element();
    if (element != null && Shapes.core(written) instanceof ArrayContext array) {
      return Exprs.array(Expr.map(bind(array.expressions()), e -> typing.cast(e, element)), type);
    }
    return binding.catalogTerms().cast(operand.get(), type);
  }

  private Expr collate(CollateContext collate) {
    String name = Names.parts(collate.qualifiedName()).getLast();
    if (!Set.of("C", "POSIX", "default", "ucs_basic").contains(name)) {
      throw SqlException.unsupported("the collation \"" + name + "\"");
    }
    Expr text = typing.settle(bind(collate.value()));
    if (text.type().kind() != SqlType.Kind.TEXT && text.type().kind() != SqlType.Kind.VARCHAR) {
      throw Errors.of(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type %s",
          TypeNames.of(text.type()));
    }
    return text;
  }

  private Expr choice(CaseContext choice) {
    Expr operand = choice.operand == null ? null : typing.settle(bind(choice.operand));
    if (operand != null) {
      binding.countCopies(operand, choice.when().size() - 1);
    }
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (WhenContext when : choice.when()) {
      Expr test = bind(when.expression(0));
      conditions.add(
          operand == null ? typing.condition(test, "CASE/WHEN") : typing.call("=", operand, test));
      results.add(bind(when.expression(1)));
    }
    // PostgreSQL gives ELSE the first say in the type.
    results.addFirst(
        choice.otherwise == null ? Exprs.nullOf(SqlType.UNKNOWN) : bind(choice.otherwise));
    List<Expr> unified = typing.unify(results, "CASE");
    return new Expr.Case(
        List.copyOf(conditions),
        List.copyOf(unified.subList(1, unified.size())),
        unified.getFirst(),
        unified.getFirst().type());
  }

  BoundQuery subquery(QueryContext query) {
    return queries.apply(query, scope).materialized(binding);
  }

  BoundQuery singleColumn(QueryContext query) {
    BoundQuery bound = subquery(query);
    if (bound.outputs().size() != 1) {
      throw Errors.syntax("subquery must return only one column");
    }
    return bound;
  }

  Binding binding() {
    return binding;
  }

  Scope scope() {
    return scope;
  }

  Clause clause() {
    return clause;
  }
}
