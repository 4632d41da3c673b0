package io.tidemark.sql.optimize;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.tidemark.plan.Expr;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Turns conditions such as {@code place <= 10} into the limit of a ranking. */
final class PlaceBounds {
  private static final Splitter ELEMENTS = Splitter.on(CharMatcher.anyOf("{,}")).omitEmptyStrings();

  private PlaceBounds() {}

  static LogicalNode.Rank tighten(LogicalNode.Rank rank, List<Expr> conditions) {
    long last = rank.last();
    for (Expr condition : conditions) {
      last = Math.min(last, bound(rank, condition).map(Bound::last).orElse(last));
    }
    return rank.keeping(rank.offset(), Math.max(last, rank.offset()));
  }

  /** Returns whether the tightened ranking says all that the condition does. */
  static boolean isUpperBound(LogicalNode.Rank rank, Expr condition) {
    return bound(rank, condition).map(Bound::exact).orElse(false);
  }

  private static Optional<Bound> bound(LogicalNode.Rank rank, Expr condition) {
    if (!(Exprs.columnFirst(condition) instanceof Expr.Call call)) {
      return Optional.empty();
    }
    List<Expr> arguments = call.arguments();
    if (call.function().equals(Exprs.OR)) {
      return anyOf(arguments.stream().map(each -> allOf(rank, each)).toList());
    }
    if (arguments.size() != 2
        || !arguments.getFirst().equals(rank.place())
        || !(arguments.getLast() instanceof Expr.Literal literal)
        || literal.text() == null) {
      return Optional.empty();
    }
    String constant = literal.text();
    return call.function().equals(Exprs.EQUALS_ANY)
        ? anyOf(ELEMENTS.splitToStream(constant).map(item -> comparison("=", item)).toList())
        : comparison(call.function(), constant);
  }

  private static Optional<Bound> allOf(LogicalNode.Rank rank, Expr conjunction) {
    return Exprs.conjuncts(List.of(conjunction)).stream()
        .flatMap(each -> bound(rank, each).stream())
        .min(Comparator.comparingLong(Bound::last));
  }

  /** Alternatives bound the place only if each of them does. */
  private static Optional<Bound> anyOf(List<Optional<Bound>> alternatives) {
    if (alternatives.stream().anyMatch(Optional::isEmpty)) {
      return Optional.empty();
    }
    return alternatives.stream()
        .flatMap(Optional::stream)
        .max(Comparator.comparingLong(Bound::last))
        .map(widest -> new Bound(widest.last(), false));
  }

  private static Optional<Bound> comparison(String operator, String constant) {
    Long given = Longs.tryParse(constant);
    if (given == null) {
      return Optional.empty();
    }
    long value = Math.max(given, 0);
    return switch (operator) {
      case "<=" -> Optional.of(new Bound(value, true));
      case "<" -> Optional.of(new Bound(value - 1, true));
      case "=" -> Optional.of(new Bound(value, value <= 1));
      default -> Optional.empty();
    };
  }

  private record Bound(long last, boolean exact) {}
}
