package io.tidemark.sql.bind.scalar;

import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.CallContext;
import io.tidemark.sql.grammar.SqlParser.ExtractContext;
import io.tidemark.sql.grammar.SqlParser.FunctionNameContext;
import io.tidemark.sql.grammar.SqlParser.PositionContext;
import io.tidemark.sql.grammar.SqlParser.PrimaryContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.SessionValueContext;
import io.tidemark.sql.grammar.SqlParser.SubstringContext;
import io.tidemark.sql.grammar.SqlParser.TrimContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds function calls, those with a syntax of their own too. */
final class CallBinder {
  private static final Pattern OTHER_POSTGRES_AGGREGATES =
      Pattern.compile("bit_(and|or|xor)|regr_(avg[xy]|count|r2|sx[xy]|syy)|(range|xml)_?agg");

  private final ExpressionBinder expressions;
  private final Typing typing;

  CallBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    this.typing = expressions.binding().typing();
  }

  Expr bind(PrimaryContext primary) {
    return switch (primary) {
      case CallContext call -> call(call);
      case SessionValueContext value -> sessionValue(value);
      case ExtractContext extract ->
          typing.call(
              "extract",
              ExpressionBinder.quoted(extract.getChild(2).getText()),
              expressions.bind(extract.expression()));
      case PositionContext position ->
          typing.call(
              "position", expressions.bind(position.value(0)), expressions.bind(position.value(1)));
      case SubstringContext substring -> substring(substring);
      case TrimContext trim -> trim(trim);
      default -> throw Errors.unknownRule(primary);
    };
  }

  static String nameOf(FunctionNameContext name) {
    return name.qualifiedName() == null
        ? name.getText()
        : Names.parts(name.qualifiedName()).getLast();
  }

  static String nameOf(TrimContext trim) {
    return switch (trim.side == null ? "both" : trim.side.getText()) {
      case "leading" -> "ltrim";
      case "trailing" -> "rtrim";
      default -> "btrim";
    };
  }

  private Expr call(CallContext call) {
    String name = nameOf(call.functionName());
    QualifiedNameContext written = call.functionName().qualifiedName();
    if (written != null
        && !written.label().isEmpty()
        && !Names.relation(written).isInSystemSchema()
        && call.window() == null
        && call.withinGroup() == null) {
      refuseAggregateSyntax(name, call);
      List<Expr> arguments = expressions.bind(call.expressions());
      return new FunctionCalls(expressions.binding(), call.functionName(), arguments)
          .bindIn(expressions.binding().names().meanings(written).getFirst().schema());
    }
    checkSchema(written);
    if (call.window() != null) {
      return new WindowBinder(expressions).bind(name, call);
    }
    if (call.withinGroup() != null || isAggregate(name)) {
      return aggregate(name, call);
    }
    if (OTHER_POSTGRES_AGGREGATES.matcher(name).matches()) {
      throw SqlException.unsupported("the aggregate " + name);
    }
    if (name.equals("row")) {
      throw SqlException.unsupported("ROW");
    }
    if (WindowBinder.NAMES.contains(name)) {
      throw Errors.of(
          SqlState.WRONG_OBJECT_TYPE, "window function %s requires an OVER clause", name);
    }
    refuseAggregateSyntax(name, call);
    if (name.equals(Aggregates.GROUPING)) {
      return expressions
          .clause()
          .requireAggregates()
          .grouping(expressions.bind(call.expressions()));
    }
    List<Expr> arguments = expressions.bind(call.expressions());
    return new FunctionCalls(expressions.binding(), call.functionName(), arguments)
        .bind(() -> function(name, arguments));
  }

  private static boolean isAggregate(String name) {
    return OrderedSets.NAMES.contains(name)
        || Aggregates.isKnown(name)
        || Collecting.AGGREGATES.contains(name);
  }

  /** Returns whether the name alone says what a call is, whatever its arguments' types are. */
  static boolean isReserved(String name) {
    return isAggregate(name)
        || OTHER_POSTGRES_AGGREGATES.matcher(name).matches()
        || WindowBinder.NAMES.contains(name)
        || RowFunctions.returnsRows(name)
        || Set.of(Aggregates.GROUPING, "row", "coalesce", "nullif", "greatest", "least")
            .contains(name);
  }

  private static void checkSchema(@Nullable QualifiedNameContext name) {
    if (name != null && !name.label().isEmpty()) {
      if (name.label().size() > 1
          || !Set.of("pg_catalog", "information_schema").contains(name.name().getText())) {
        throw Errors.of(SqlState.UNDEFINED_FUNCTION, "function %s does not exist", name.getText());
      }
    }
  }

  private static void refuseAggregateSyntax(String name, CallContext call) {
    if (call.star != null
        || call.distinct != null
        || call.filter != null
        || call.orderBy() != null) {
      throw Errors.of(
          SqlState.WRONG_OBJECT_TYPE,
          "*, DISTINCT, ORDER BY or FILTER specified, but %s is not an aggregate function",
          name);
    }
  }

  private Expr function(String name, List<Expr> arguments) {
    // All of a transaction's statements have the time of its epoch.
    if (arguments.isEmpty() && name.matches("(statement|transaction)_timestamp")) {
      return function("now", arguments);
    }
    Optional<SqlType> type = TypeNames.find(name);
    if (type.isPresent() && arguments.size() == 1) {
      return expressions.binding().catalogTerms().cast(arguments.getFirst(), type.get());
    }
    if (name.equals("nullif") && (areWideningTimes(arguments) || comparesAsPadded(arguments))) {
      // The result has the first argument's type, even if the comparison converts that.
      Expr value = arguments.getFirst();
      expressions.binding().countCopies(value, 1);
      return Terms.choose(typing.call("=", arguments), Exprs.nullOf(value.type()), value);
    }
    Expr call =
        RowFunctions.inSelectList(name, arguments, expressions.clause(), expressions.binding())
            .or(() -> expressions.binding().catalogTerms().function(name, arguments))
            .orElseGet(() -> typing.call(name, arguments));
    if (expressions.binding().definesView()
        && !name.equals("now")
        && !SessionFunctions.isImmutable(name)) {
      throw SqlException.unsupported(name + "() in a materialized view");
    }
    return call;
  }

  private static boolean comparesAsPadded(List<Expr> values) {
    return values.size() == 2
        && values.getFirst().type().isPadded()
        && !values.getLast().type().equals(SqlType.TEXT);
  }

  private static boolean areWideningTimes(List<Expr> values) {
    List<SqlType> widening = List.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ);
    List<Integer> widths =
        values.stream().map(value -> widening.indexOf(SqlType.of(value.type().kind()))).toList();
    return widths.size() == 2 && widths.getFirst() >= 0 && widths.getFirst() < widths.getLast();
  }

  private Expr sessionValue(SessionValueContext written) {
    Expr value = sessionValue(written.keyword.getText());
    return written.modifiers() == null
        ? value
        : typing.cast(value, TypeBinder.bind(TypeNames.of(value.type()), written.modifiers()));
  }

  private Expr sessionValue(String keyword) {
    return switch (keyword) {
      case "current_timestamp" -> function("now", List.of());
      case "current_date" -> typing.cast(function("now", List.of()), SqlType.DATE);
      case "localtime" -> typing.cast(function("now", List.of()), SqlType.TIME);
      case "localtimestamp" -> typing.cast(function("now", List.of()), SqlType.TIMESTAMP);
      case "current_catalog" -> function("current_database", List.of());
      case "user", "current_role" -> function("current_user", List.of());
      default -> function(keyword, List.of());
    };
  }

  /** In UTC this is only a plan's own cast, which knows no zone. */
  Expr atTimeZone(Expr time, Expr zone) {
    if (time.type().kind() == SqlType.Kind.TIME
        || !(zone instanceof Expr.Literal name && "utc".equalsIgnoreCase(name.text()))) {
      return function("timezone", List.of(zone, time));
    }
    if (time.type().kind() == SqlType.Kind.TIMESTAMP) {
      return Functions.cast(time, SqlType.TIMESTAMPTZ, CastContext.EXPLICIT);
    }
    return Functions.cast(
        typing.argument(time, SqlType.TIMESTAMPTZ, "AT TIME ZONE"),
        SqlType.TIMESTAMP,
        CastContext.EXPLICIT);
  }

  private Expr substring(SubstringContext substring) {
    List<Expr> arguments = new ArrayList<>();
    arguments.add(expressions.bind(substring.text));
    arguments.add(
        substring.first == null
            ? new Expr.Literal("1", SqlType.INTEGER)
            : expressions.bind(substring.first));
    if (substring.count != null) {
      arguments.add(expressions.bind(substring.count));
    }
    return typing.call("substring", arguments);
  }

  private Expr trim(TrimContext trim) {
    List<Expr> arguments = new ArrayList<>(expressions.bind(trim.expressions()));
    if (trim.characters != null) {
      arguments.add(expressions.bind(trim.characters));
    }
    return typing.call(nameOf(trim), arguments);
  }

  private Expr aggregate(String name, CallContext call) {
    boolean collects = Collecting.AGGREGATES.contains(name);
    if (call.orderBy() != null && !collects) {
      throw SqlException.unsupported("ORDER BY in an aggregate call");
    }
    ExpressionBinder inner = expressions.in(Clause.plain("the arguments of an aggregate"));
    List<Expr> arguments = inner.bind(call.expressions());
    Expr filter =
        call.filter == null ? null : inner.in(Clause.plain("FILTER")).condition(call.filter);
    List<SortItem> within =
        SortItem.of(
            call.withinGroup() == null ? null : call.withinGroup().orderBy(),
            key -> typing.settle(inner.bind(key)));
    Set<ColumnRef> read =
        Exprs.columns(
            Exprs.concat(
                within.isEmpty() ? arguments : SortItem.values(within),
                Stream.ofNullable(filter).toList()));
    if (!read.isEmpty() && read.stream().noneMatch(expressions.scope().names()::contains)) {
      throw SqlException.unsupported("an aggregate of only an outer query's columns");
    }
    Aggregates aggregates = expressions.clause().requireAggregates();
    if (!within.isEmpty() || OrderedSets.NAMES.contains(name)) {
      return OrderedSets.bind(name, arguments, within, filter, aggregates, expressions.binding());
    }
    if (collects) {
      List<SortItem> order = SortItem.of(call.orderBy(), key -> typing.settle(inner.bind(key)));
      return new Collecting(expressions.binding())
          .aggregate(name, arguments, order, call.distinct != null, filter, aggregates);
    }
    return call.star != null && name.equals("count")
        ? aggregates.countRows(filter)
        : aggregates.call(name, arguments, call.distinct != null, filter);
  }
}
