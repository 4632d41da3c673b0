package io.tidemark.sql.bind;

import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.types.BytesVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Builds the expressions that this package's constructs stand for. */
public final class Terms {
  private static final SqlType TEXTS = SqlType.arrayOf(SqlType.TEXT);

  private Terms() {}

  public static Expr text(String value) {
    return new Expr.Literal(value, SqlType.TEXT);
  }

  public static Expr integer(int value) {
    return new Expr.Literal(Integer.toString(value), SqlType.INTEGER);
  }

  public static Expr call(String function, Expr... arguments) {
    return Functions.call(function, List.of(arguments));
  }

  static Expr cast(Expr value, SqlType type) {
    return Functions.cast(value, type, CastContext.EXPLICIT);
  }

  public static Expr choose(Expr condition, Expr then, Expr otherwise) {
    return new Expr.Case(List.of(condition), List.of(then), otherwise, then.type());
  }

  /** Returns the text that a map has for a value, or NULL. A plan lasts for one catalog version. */
  static Expr lookUp(Expr key, Map<?, ?> entries) {
    return call(
        "(look up)", cast(key, SqlType.TEXT), texts(entries.keySet()), texts(entries.values()));
  }

  /** Returns an integer that fails when it is computed. */
  static Expr failure(SqlState state, Expr message) {
    return call("(fail)", text(state.name()), message);
  }

  /**
   * Returns the text that was found for a name, and fails if there is none.
   *
   * @param message has {@code %s} for the name
   */
  public static Expr orUndefined(Expr found, Expr name, String message) {
    Expr missing =
        failure(SqlState.UNDEFINED_OBJECT, call("replace", text(message), text("%s"), name));
    return call("coalesce", found, cast(missing, SqlType.TEXT));
  }

  /** Returns an integer that fails if it is over a limit. */
  public static Expr atMost(Expr count, int limit, String construct) {
    return choose(
        call(">", count, integer(limit)),
        failure(SqlState.FEATURE_NOT_SUPPORTED, text(construct + " is not supported")),
        cast(count, SqlType.INTEGER));
  }

  static Expr texts(Collection<?> values) {
    BytesVector elements = new BytesVector();
    values.forEach(value -> elements.add(value.toString()));
    ObjectVector array = new ObjectVector();
    array.add(elements);
    return new Expr.Literal(TextFormat.format(TEXTS, array, 0), TEXTS);
  }
}
