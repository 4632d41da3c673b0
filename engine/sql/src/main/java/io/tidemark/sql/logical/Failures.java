package io.tidemark.sql.logical;

import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.Zoning;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Set;

/** Tells which expressions can fail, and builds those that hold their errors as values. */
public final class Failures {
  public static final Expr NONE = Exprs.nullOf(SqlType.TEXT);

  private static final Set<String> SAFE =
      Set.of(
          """
          and,or,not,in,= any,coalesce,nullif,least,greatest,||,concat,lower,upper,length,left,right,\
          btrim,ltrim,rtrim,starts_with,date_bin,extract,date_part,now,current_epoch\
          """
              .split(","));

  /** Their sums and products overflow only far beyond any real value. */
  private static final Set<SqlType.Kind> ROOMY =
      Set.of(
          SqlType.Kind.NUMERIC,
          SqlType.Kind.TIMESTAMP,
          SqlType.Kind.TIMESTAMPTZ,
          SqlType.Kind.DATE,
          SqlType.Kind.TIME,
          SqlType.Kind.INTERVAL);

  /** A cast to a later kind of the same list takes every value. */
  private static final List<List<SqlType.Kind>> WIDENINGS =
      List.of(
          List.of(
              SqlType.Kind.SMALLINT,
              SqlType.Kind.INTEGER,
              SqlType.Kind.BIGINT,
              SqlType.Kind.NUMERIC),
          List.of(
              SqlType.Kind.SMALLINT,
              SqlType.Kind.INTEGER,
              SqlType.Kind.BIGINT,
              SqlType.Kind.REAL,
              SqlType.Kind.DOUBLE),
          List.of(SqlType.Kind.VARCHAR, SqlType.Kind.TEXT));

  private Failures() {}

  /** Returns whether some row could make an expression fail while others do not. */
  public static boolean arePossible(Expr expr) {
    return switch (expr) {
      case Expr.Call call when isCaught(call) -> false;
      case Expr.Call call when !isSafe(call) -> true;
      case Expr.Cast cast when !isSafe(cast) -> true;
      default -> expr.children().stream().anyMatch(Failures::arePossible);
    };
  }

  /**
   * Returns whether an expression never fails, however its constants are chosen. Even a constant
   * that fails would show that a row has reached it.
   */
  public static boolean tellsNothing(Expr expr) {
    boolean safe =
        switch (expr) {
          case Expr.Call call ->
              Exprs.isComparison(call)
                  || call.function().startsWith("is ")
                  || Set.of("and", "or", "not", "in", "= any", "array", "now")
                      .contains(call.function());
          case Expr.Cast cast -> widens(cast.operand().type(), cast.type());
          default -> true;
        };
    return safe && expr.children().stream().allMatch(Failures::tellsNothing);
  }

  private static boolean widens(SqlType from, SqlType to) {
    SqlType fromElement = from.element();
    SqlType toElement = to.element();
    if (fromElement != null && toElement != null) {
      return widens(fromElement, toElement);
    }
    return to.precision() == SqlType.ANY
        && WIDENINGS.stream()
            .anyMatch(kinds ->
                kinds.contains(from.kind())
                    && kinds.indexOf(from.kind()) <= kinds.indexOf(to.kind()));
  }

  private static boolean isCaught(Expr.Call call) {
    return call.function().equals(Functions.VALUE_OR_NULL)
        || call.function().equals(Functions.ERROR_OF);
  }

  private static boolean isSafe(Expr.Call call) {
    return switch (call.function()) {
      case Zoning.ADD, "extract" + Zoning.IN_ZONE, "date_part" + Zoning.IN_ZONE -> true;
      case "timezone" -> call.arguments().getFirst() instanceof Expr.Literal;
      case "date_trunc" ->
          call.arguments().size() == 2 || call.arguments().getLast() instanceof Expr.Literal;
      case "+", "-", "*" -> ROOMY.contains(call.type().kind());
      case "/", "%", "like", "not like", "ilike", "not ilike" ->
          call.arguments().getLast() instanceof Expr.Literal(String text, _)
              && text != null
              && !text.matches("-?[0.]*|-1|.*\\\\");
      default ->
          SAFE.contains(call.function())
              || call.function().startsWith("is ")
              || Exprs.isComparison(call);
    };
  }

  private static boolean isSafe(Expr.Cast cast) {
    return (cast.type().precision() == SqlType.ANY || cast.type().isRoundedTimestamp())
        && (cast.type().kind() == SqlType.Kind.TEXT
            || (ROOMY.contains(cast.type().kind()) && ROOMY.contains(cast.operand().type().kind()))
            || Functions.canCast(cast.operand().type(), cast.type(), CastContext.IMPLICIT));
  }

  public static Expr valueOrNull(Expr expr) {
    return arePossible(expr)
        ? new Expr.Call(Functions.VALUE_OR_NULL, List.of(expr), expr.type())
        : expr;
  }

  public static Expr errorOf(Expr expr) {
    return arePossible(expr)
        ? new Expr.Call(Functions.ERROR_OF, List.of(expr), SqlType.TEXT)
        : NONE;
  }

  /** Returns the first of two errors that is there. */
  public static Expr either(Expr first, Expr second) {
    if (first.equals(NONE) || second.equals(NONE)) {
      return first.equals(NONE) ? second : first;
    }
    return Exprs.coalesce(first, second);
  }

  /** Returns a condition that fails if there is an error, and is otherwise true. */
  public static Expr raise(Expr error) {
    return error.equals(NONE) ? Exprs.TRUE : Exprs.test(Functions.RAISE, error);
  }

  public static boolean isRaise(Expr condition) {
    return condition instanceof Expr.Call call && call.function().equals(Functions.RAISE);
  }

  /** Returns a value that fails if there is an error. */
  public static Expr unless(Expr error, Expr value) {
    return Exprs.when(raise(error), value);
  }
}
