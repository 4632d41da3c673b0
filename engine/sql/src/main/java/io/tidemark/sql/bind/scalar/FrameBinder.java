package io.tidemark.sql.bind.scalar;

import com.google.common.base.Ascii;
import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall.Bound;
import io.tidemark.plan.WindowCall.Exclusion;
import io.tidemark.plan.WindowCall.Frame;
import io.tidemark.plan.WindowCall.Side;
import io.tidemark.plan.WindowCall.Unit;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.FrameBoundContext;
import io.tidemark.sql.grammar.SqlParser.FrameContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds a window's frame. */
final class FrameBinder {
  private final ExpressionBinder expressions;
  private final Typing typing;
  private final List<SortItem> order;

  FrameBinder(ExpressionBinder expressions, List<SortItem> order) {
    this.expressions = expressions;
    this.order = order;
    typing = expressions.binding().typing();
  }

  Frame bind(@Nullable FrameContext frame) {
    if (frame == null) {
      return Frame.DEFAULT;
    }
    Unit unit = Unit.valueOf(Ascii.toUpperCase(frame.unit.getText()));
    if (unit == Unit.GROUPS && order.isEmpty()) {
      throw Errors.of(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
    }
    Bound start = bound(frame.frameBound(0), unit);
    Bound end =
        frame.frameBound().size() == 1 ? Frame.DEFAULT.end() : bound(frame.frameBound(1), unit);
    if (start.side() == Side.UNBOUNDED_FOLLOWING
        || end.side() == Side.UNBOUNDED_PRECEDING
        || start.side().compareTo(end.side()) > 0) {
      throw Errors.of(SqlState.WINDOWING_ERROR, "a frame cannot end before it starts");
    }
    Exclusion exclusion =
        switch (frame.excluded == null ? "" : frame.excluded.getText()) {
          case "current" -> Exclusion.CURRENT_ROW;
          case "group" -> Exclusion.GROUP;
          case "ties" -> Exclusion.TIES;
          default -> Exclusion.NO_OTHERS;
        };
    return new Frame(unit, start, end, exclusion);
  }

  private Bound bound(FrameBoundContext bound, Unit unit) {
    if (bound.side == null) {
      return new Bound(Side.CURRENT_ROW, List.of());
    }
    boolean precedes = bound.side.getText().equals("preceding");
    if (bound.value() == null) {
      return new Bound(precedes ? Side.UNBOUNDED_PRECEDING : Side.UNBOUNDED_FOLLOWING, List.of());
    }
    Expr offset = expressions.in(Clause.plain("window frames")).bind(bound.value());
    if (Exprs.columnUses(offset).stream().anyMatch(expressions.scope().names()::contains)) {
      throw Errors.of(
          SqlState.INVALID_COLUMN_REFERENCE, "argument of %s must not contain variables", unit);
    }
    return new Bound(
        precedes ? Side.PRECEDING : Side.FOLLOWING,
        unit == Unit.RANGE
            ? range(offset, precedes)
            : List.of(checked(typing.argument(offset, SqlType.BIGINT, unit.name()))));
  }

  private List<Expr> range(Expr given, boolean precedes) {
    if (order.size() != 1) {
      throw Errors.of(
          SqlState.WINDOWING_ERROR, "RANGE with an offset requires exactly one ORDER BY column");
    }
    Expr key = order.getFirst().value();
    SqlType offsetType =
        switch (key.type().kind()) {
          case SMALLINT, INTEGER, BIGINT -> SqlType.BIGINT;
          case NUMERIC -> SqlType.NUMERIC;
          case REAL, DOUBLE -> SqlType.DOUBLE;
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlType.INTERVAL;
          default -> null;
        };
    if (offsetType == null || !Functions.canCast(given.type(), offsetType, CastContext.IMPLICIT)) {
      throw SqlException.unsupported(
          "RANGE with an offset of type %s for a column of type %s"
              .formatted(TypeNames.of(given.type()), TypeNames.of(key.type())));
    }
    Expr offset = typing.implicit(given, offsetType);
    if (key.type().kind() == SqlType.Kind.TIME) {
      // The frame does not wrap at midnight, and PostgreSQL ignores the offset's days and months.
      key = typing.implicit(key, SqlType.INTERVAL);
      offset =
          typing.call(
              "-", offset, typing.call("date_trunc", ExpressionBinder.quoted("day"), offset));
    }
    offset = checked(offset);
    if (offsetType.equals(SqlType.NUMERIC) || offsetType.equals(SqlType.DOUBLE)) {
      offset = finite(offset);
    }
    // A view would otherwise be created, and then fail on every row.
    if (expressions.binding().definesView()
        && ConstantFolding.fold(given) instanceof Expr.Literal) {
      var _ = Evaluator.valueOf(offset);
    }
    // A limit beyond the integers' range is no error.
    Expr wide = offsetType.equals(SqlType.BIGINT) ? typing.implicit(key, SqlType.NUMERIC) : key;
    String sign = precedes == order.getFirst().descending() ? "+" : "-";
    Expr limit = typing.call(sign, wide, offset);
    if (offsetType.equals(SqlType.DOUBLE) && mayOverflow(offset)) {
      limit =
          Exprs.coalesce(
              Failures.valueOrNull(limit),
              Exprs.when(
                  Exprs.and(List.of(Exprs.isNotNull(offset), Exprs.isNotNull(key))),
                  Typing.literal(sign + "Infinity", SqlType.DOUBLE)));
    }
    return List.of(limit, typing.implicit(wide, limit.type()));
  }

  private static boolean mayOverflow(Expr offset) {
    return !(ConstantFolding.fold(offset) instanceof Expr.Literal(String text, _))
        || (text != null && Double.isInfinite(Double.MAX_VALUE + Double.parseDouble(text)));
  }

  private Expr checked(Expr offset) {
    return new Expr.Case(
        List.of(typing.call(">=", offset, ExpressionBinder.quoted("0")), Exprs.isNotNull(offset)),
        List.of(offset, failure(SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "negative", offset)),
        failure(SqlState.NULL_VALUE_NOT_ALLOWED, "null", offset),
        offset.type());
  }

  /** An infinite key less an infinite offset would be NaN, which sorts after everything. */
  private Expr finite(Expr offset) {
    return new Expr.Case(
        List.of(typing.call("<", offset, ExpressionBinder.quoted("Infinity"))),
        List.of(offset),
        failure(SqlState.FEATURE_NOT_SUPPORTED, "infinite or NaN", offset),
        offset.type());
  }

  private Expr failure(SqlState state, String what, Expr offset) {
    Expr failing =
        typing.call(
            "(fail)",
            ExpressionBinder.quoted(state.name()),
            ExpressionBinder.quoted("a frame's offset must not be " + what));
    return typing.cast(typing.cast(failing, SqlType.TEXT), offset.type());
  }
}
