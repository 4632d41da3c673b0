package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Knows the values for which release 0.1.0 failed a row, and later ones do not. */
final class OldRefusals {
  private static final Set<Kind> ONCE_FINITE =
      Set.of(Kind.NUMERIC, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);
  private static final Set<Kind> NEVER_FINITE =
      Set.of(Kind.TEXT, Kind.VARCHAR, Kind.REAL, Kind.DOUBLE);

  private OldRefusals() {}

  /**
   * Returns the condition under which the top of an expression was refused, if it ever was.
   *
   * @param probe the same expression, with the operands that the condition is to compute
   */
  static Optional<Expr> of(Expr expr, Expr probe) {
    List<Expr> operands = probe.children();
    if (varies(expr, "timezone", 0)) {
      Expr zone = operands.getFirst();
      Expr lower = new Expr.Call("lower", List.of(zone), SqlType.TEXT);
      return Optional.of(
          ExprTrees.predicate(
              "and",
              ExprTrees.predicate("is not null", operands.getLast()),
              ExprTrees.predicate("not", contains(zone, "/")),
              ExprTrees.predicate("<>", lower, text("utc"))));
    }
    if (varies(expr, "to_char", 1)) {
      return Optional.of(
          ExprTrees.predicate(
              "and",
              ExprTrees.predicate("is not null", operands.getFirst()),
              contains(operands.getLast(), "OF", "TZH", "TZM")));
    }
    boolean converts =
        ONCE_FINITE.contains(kindOfValues(expr))
            && !(expr instanceof Expr.Case)
            && expr.children().stream()
                .anyMatch(part ->
                    NEVER_FINITE.contains(kindOfValues(part)) && !(part instanceof Expr.Literal));
    return converts
        ? Optional.of(contains(new Expr.Cast(probe, SqlType.TEXT), "NaN", "nfinity"))
        : Optional.empty();
  }

  private static boolean varies(Expr expr, String function, int argument) {
    return expr instanceof Expr.Call call
        && call.function().equals(function)
        && call.arguments().get(argument).type().equals(SqlType.TEXT)
        && !(call.arguments().get(argument) instanceof Expr.Literal);
  }

  private static Kind kindOfValues(Expr expr) {
    return Objects.requireNonNullElse(expr.type().element(), expr.type()).kind();
  }

  private static Expr contains(Expr value, String... words) {
    return Stream.of(words)
        .map(word -> ExprTrees.predicate("like", value, text("%" + word + "%")))
        .reduce((first, second) -> ExprTrees.predicate("or", first, second))
        .orElseThrow();
  }

  private static Expr text(String value) {
    return new Expr.Literal(value, SqlType.TEXT);
  }
}
