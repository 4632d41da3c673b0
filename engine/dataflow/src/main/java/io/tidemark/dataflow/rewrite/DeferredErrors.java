package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Lets a rewrite compute a value earlier than the query does, and raise its error only where the
 * query would. What counts as able to fail shapes a view's tables, and so is part of the stored
 * format.
 */
final class DeferredErrors {
  static final Expr FALSE = new Expr.Literal("f", SqlType.BOOLEAN);

  private static final Set<String> SAFE =
      Set.of(
          "=,<>,<,<=,>,>=,and,or,not,in,= any,array,coalesce,least,greatest,lower,upper,length,now"
              .split(",", -1));

  /** Far below what a view allows in a product, and more than a {@code numeric} can declare. */
  private static final int MAX_SAFE_DIGITS = 1500;

  private static final int INTEGER_DIGITS = 19;

  private DeferredErrors() {}

  /** Returns whether an expression may fail for some rows and not for others. */
  static boolean canFail(Expr expr) {
    if (expr instanceof Expr.Call call
        && (call.function().equals(Functions.VALUE_OR_NULL)
            || call.function().equals(Functions.ERROR_OF))) {
      return false;
    }
    boolean safe =
        switch (expr) {
          case Expr.Call call -> isSafe(call);
          case Expr.Cast(Expr operand, SqlType type) ->
              EagerAggregation.widens(operand.type().kind(), type)
                  || (isTime(operand) && isTime(expr));
          default -> true;
        };
    return !safe || expr.children().stream().anyMatch(DeferredErrors::canFail);
  }

  private static boolean isSafe(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case "+", "-", "*", Zoning.ADD ->
          isBounded(call) || (isTime(call) && arguments.get(1) instanceof Expr.Literal);
      case "date_trunc", "date_bin", "timezone" ->
          arguments.stream().allMatch(part -> isTime(part) || part instanceof Expr.Literal);
      default -> SAFE.contains(call.function()) || call.function().startsWith("is ");
    };
  }

  private static boolean isTime(Expr expr) {
    return switch (expr.type().kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }

  /** Returns whether a value is a {@code numeric} that is neither infinite nor very long. */
  static boolean isBounded(Expr expr) {
    return expr.type().kind() == SqlType.Kind.NUMERIC && digitsOf(expr) <= MAX_SAFE_DIGITS;
  }

  private static long digitsOf(Expr expr) {
    return switch (expr) {
      case Expr any when any.type().precision() != SqlType.ANY -> any.type().precision();
      case Expr any when EagerAggregation.widens(any.type().kind(), SqlType.BIGINT) ->
          INTEGER_DIGITS;
      case Expr.Literal(String text, SqlType _) when text != null && text.matches("[-.0-9]+") ->
          text.length();
      case Expr.Cast(Expr operand, SqlType _)
          when EagerAggregation.widens(operand.type().kind(), SqlType.NUMERIC) ->
          digitsOf(operand);
      case Expr.Call call when List.of("+", "-", "*", "coalesce").contains(call.function()) ->
          1 + call.arguments().stream().mapToLong(DeferredErrors::digitsOf).sum();
      default -> Integer.MAX_VALUE;
    };
  }

  /** Returns an expression that is NULL where this one fails. */
  static Expr caught(Expr expr) {
    return canFail(expr)
        ? new Expr.Call(Functions.VALUE_OR_NULL, List.of(expr), expr.type())
        : expr;
  }

  /** Returns the first error of some expressions as text, which is NULL if none fails. */
  static Expr errorOf(List<Expr> exprs) {
    return first(
        exprs.stream()
            .filter(DeferredErrors::canFail)
            .<Expr>map(expr -> new Expr.Call(Functions.ERROR_OF, List.of(expr), SqlType.TEXT))
            .toList());
  }

  /** Returns the first of some errors that is there. */
  static Expr first(List<Expr> errors) {
    return switch (errors.size()) {
      case 0 -> ExprTrees.nullOf(SqlType.TEXT);
      case 1 -> errors.getFirst();
      default -> new Expr.Call("coalesce", errors, SqlType.TEXT);
    };
  }

  /** Returns a condition that fails if there is an error, and is otherwise true. */
  static Expr raise(Expr error) {
    return ExprTrees.predicate(Functions.RAISE, error);
  }

  static Expr choose(Expr condition, Expr value, Expr otherwise) {
    return new Expr.Case(List.of(condition), List.of(value), otherwise, value.type());
  }

  /**
   * Returns each row with a last column of NULL, and once more with its error there if it has one.
   * The first copy can then go on as a row, and the second as a failure.
   */
  static Rel withFailingCopies(Rel rows, Expr error) {
    Rel flags =
        new Rel.Values(List.of(List.of(FALSE), List.of(ExprTrees.TRUE)), List.of(SqlType.BOOLEAN));
    Rel twice = new Rel.Join(Rel.JoinKind.INNER, rows, flags, List.of(), List.of(), false, null);
    List<Expr> columns = new ArrayList<>(ExprTrees.columnsOf(twice.types()));
    Expr isCopy = columns.removeLast();
    columns.add(ExprTrees.when(isCopy, error));
    return new Rel.Project(
        new Rel.Filter(
            twice, choose(isCopy, ExprTrees.predicate("is not null", error), ExprTrees.TRUE)),
        List.copyOf(columns));
  }
}
