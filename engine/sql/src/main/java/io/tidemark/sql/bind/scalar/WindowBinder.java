package io.tidemark.sql.bind.scalar;

import com.google.common.base.Ascii;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.plan.WindowCall.Frame;
import io.tidemark.plan.WindowCall.Function;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.CallContext;
import io.tidemark.sql.grammar.SqlParser.WindowDefinitionContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Set;

/** Binds a call with OVER. */
final class WindowBinder {
  /** The functions that exist only with OVER. */
  static final Set<String> NAMES =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private final Binding binding;
  private final Typing typing;
  private final Windows windows;
  private final ExpressionBinder inner;

  WindowBinder(ExpressionBinder expressions) {
    binding = expressions.binding();
    typing = binding.typing();
    windows = expressions.clause().requireWindows();
    inner =
        expressions.in(new Clause("window definitions", expressions.clause().aggregates(), null));
  }

  Expr bind(String name, CallContext call) {
    if (call.withinGroup() != null) {
      throw SqlException.unsupported("OVER with WITHIN GROUP");
    }
    WindowDefinitionContext definition =
        call.window().name() == null
            ? call.window().windowDefinition()
            : windows.named(call.window().name().getText(), null);
    Windows.Window window = windowOf(definition);
    Frame frame = new FrameBinder(inner, window.order()).bind(definition.frame());
    List<Expr> arguments = inner.bind(call.expressions());
    if (NAMES.contains(name)) {
      if (call.filter != null || call.distinct != null || call.orderBy() != null) {
        throw SqlException.unsupported("FILTER, DISTINCT or ORDER BY in a call of " + name);
      }
      return windows.add(window, function(name, arguments, frame));
    }
    boolean collects = name.equals("array_agg") || name.equals("string_agg");
    if (!(collects || Aggregates.isKnown(name))
        || call.distinct != null
        || call.orderBy() != null) {
      throw SqlException.unsupported(
          "the window function "
              + name
              + (Aggregates.isKnown(name) ? " with DISTINCT or ORDER BY" : ""));
    }
    Expr filter = call.filter == null ? null : typing.condition(inner.bind(call.filter), "FILTER");
    if (collects) {
      return collect(name, arguments, filter == null ? Exprs.TRUE : filter, window, frame);
    }
    Aggregates parts =
        new Aggregates(binding, (part, type) -> windows.add(window, aggregate(part, frame, type)));
    return call.star != null && name.equals("count")
        ? parts.countRows(filter)
        : parts.call(name, arguments, false, filter);
  }

  private Expr collect(
      String name, List<Expr> arguments, Expr filter, Windows.Window window, Frame frame) {
    boolean joins = name.equals("string_agg");
    if (arguments.size() != (joins ? 2 : 1)) {
      throw Aggregates.undefined(name, arguments);
    }
    Expr first = arguments.getFirst();
    Expr value = joins ? typing.implicit(first, SqlType.TEXT) : typing.settle(first);
    if (value.type().element() != null || (joins && !Exprs.isConstant(arguments.getLast()))) {
      throw SqlException.unsupported(name + " of arrays, or with a delimiter that varies,");
    }
    Expr counts = joins ? Aggregates.inTurn(List.of(filter, Exprs.isNotNull(value))) : filter;
    Expr array =
        windows.add(
            window,
            new WindowCall(
                Function.COLLECT,
                List.of(Exprs.when(filter, value), counts),
                frame,
                SqlType.arrayOf(value.type())));
    return joins
        ? typing.call(
            "array_to_string",
            array,
            Exprs.coalesce(
                typing.implicit(arguments.getLast(), SqlType.TEXT),
                new Expr.Literal("", SqlType.TEXT)))
        : array;
  }

  private Windows.Window windowOf(WindowDefinitionContext definition) {
    List<Expr> partition = Expr.map(inner.bind(definition.expressions()), typing::settle);
    List<SortItem> order = SortItem.of(definition.orderBy(), key -> typing.settle(inner.bind(key)));
    if (definition.name() == null) {
      return new Windows.Window(partition, order);
    }
    WindowDefinitionContext base = windows.named(definition.name().getText(), definition);
    Windows.Window copied = windowOf(base);
    if (!partition.isEmpty()
        || (!order.isEmpty() && !copied.order().isEmpty())
        || base.frame() != null) {
      throw Errors.of(
          SqlState.WINDOWING_ERROR,
          "cannot override the PARTITION BY, ORDER BY or frame of window \"%s\"",
          definition.name().getText());
    }
    return new Windows.Window(copied.partition(), order.isEmpty() ? copied.order() : order);
  }

  /** A row that FILTER leaves out has NULL, which every such aggregate ignores. */
  private static WindowCall aggregate(LogicalNode.Aggregation part, Frame frame, SqlType type) {
    if (part.distinct()) {
      throw SqlException.unsupported("a window function that counts distinct values");
    }
    Expr value = part.argument() == null ? Exprs.TRUE : part.argument();
    return new WindowCall(
        Function.valueOf(part.function().name()),
        List.of(part.filter() == null ? value : Exprs.when(part.filter(), value)),
        frame,
        type);
  }

  private WindowCall function(String name, List<Expr> given, Frame frame) {
    Function function = Function.valueOf(Ascii.toUpperCase(name));
    return switch (name + "/" + given.size()) {
      case "row_number/0", "rank/0", "dense_rank/0" ->
          new WindowCall(function, given, Frame.DEFAULT, SqlType.BIGINT);
      case "percent_rank/0", "cume_dist/0" ->
          new WindowCall(function, given, Frame.DEFAULT, SqlType.DOUBLE);
      case "ntile/1" ->
          new WindowCall(function, List.of(count(name, given, 0)), Frame.DEFAULT, SqlType.INTEGER);
      case "first_value/1", "last_value/1" ->
          ofValue(function, List.of(typing.settle(given.getFirst())), frame);
      case "nth_value/2" ->
          ofValue(function, List.of(typing.settle(given.getFirst()), count(name, given, 1)), frame);
      case "lag/1", "lag/2", "lag/3", "lead/1", "lead/2", "lead/3" -> {
        Expr otherwise = given.size() == 3 ? given.getLast() : Exprs.nullOf(SqlType.UNKNOWN);
        List<Expr> both = typing.unify(List.of(given.getFirst(), otherwise), name);
        Expr distance =
            given.size() > 1 ? count(name, given, 1) : new Expr.Literal("1", SqlType.INTEGER);
        yield ofValue(function, List.of(both.getFirst(), distance, both.getLast()), Frame.DEFAULT);
      }
      default -> throw Aggregates.undefined(name, given);
    };
  }

  private static WindowCall ofValue(Function function, List<Expr> arguments, Frame frame) {
    return new WindowCall(function, arguments, frame, arguments.getFirst().type());
  }

  private Expr count(String name, List<Expr> arguments, int index) {
    if (!Functions.canCast(arguments.get(index).type(), SqlType.INTEGER, CastContext.IMPLICIT)) {
      throw Aggregates.undefined(name, arguments);
    }
    return typing.implicit(arguments.get(index), SqlType.INTEGER);
  }
}
