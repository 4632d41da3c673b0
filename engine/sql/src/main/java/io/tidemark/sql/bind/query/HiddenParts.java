package io.tidemark.sql.bind.query;

import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import java.util.List;
import java.util.Set;

/**
 * Marks the parts of expressions that equal a key of GROUP BY, but that nobody wrote, such as the
 * comparison in {@code CASE status WHEN 'paid'}. A grouping set can have {@code status} and lack
 * the key {@code status = 'paid'}, so it matters which of the two is read.
 */
record HiddenParts(Binding binding, Set<Expr> keys) {
  private static final String MARK = "(hidden part)";
  private static final Set<Kind> EXACT_NUMBERS =
      Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC);
  private static final Set<Kind> FRACTIONS = Set.of(Kind.NUMERIC, Kind.REAL, Kind.DOUBLE);

  static HiddenParts of(GroupingSets sets, Binding binding) {
    return new HiddenParts(binding, sets.sets().size() > 1 ? Set.copyOf(sets.keys()) : Set.of());
  }

  /** Takes an expression just as it was bound. */
  Expr marked(Expr value) {
    return (keys.isEmpty() || keys.contains(value))
        ? value
        : value.mapChildren(part -> marked(part, value));
  }

  private Expr marked(Expr part, Expr whole) {
    if (!keys.contains(part)
        || part.children().isEmpty()
        || binding.isWritten(part)
        || (binding.isWritten(whole) && isCastAsInPostgres(part))) {
      return marked(part);
    }
    return new Expr.Call(
        MARK, List.of(part.mapChildren(inner -> marked(inner, part)), part), part.type());
  }

  /**
   * PostgreSQL takes a cast that it adds for a written one. It has operators for other mixed types.
   */
  private static boolean isCastAsInPostgres(Expr part) {
    return part instanceof Expr.Cast(Expr operand, SqlType type)
        && (type.kind() == Kind.TEXT
            ? operand.type().kind() == Kind.VARCHAR && !operand.type().isPadded()
            : EXACT_NUMBERS.contains(operand.type().kind()) && FRACTIONS.contains(type.kind()));
  }

  /** The children of a mark are the part with its own parts marked, and the key that it equals. */
  static boolean isMark(Expr value) {
    return value instanceof Expr.Call call && call.function().equals(MARK);
  }
}
