package io.tidemark.sql.optimize;

import com.google.common.primitives.Longs;
import io.tidemark.plan.Expr;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import java.util.List;
import java.util.Optional;

/** Turns conditions such as {@code place <= 10} into the limit of a ranking. */
final class PlaceBounds {
  private PlaceBounds() {}

  static LogicalNode.Rank tighten(LogicalNode.Rank rank, List<Expr> conditions) {
    long last = rank.last();
    for (Expr condition : conditions) {
      last = Math.min(last, bound(rank, condition).map(Bound::last).orElse(last));
    }
    return new LogicalNode.Rank(
        rank.input(),
        rank.partition(),
        rank.order(),
        rank.ranking(),
        rank.offset(),
        Math.max(last, rank.offset()),
        rank.place());
  }

  /** Returns whether the tightened ranking says all that the condition does. */
  static boolean isUpperBound(LogicalNode.Rank rank, Expr condition) {
    return bound(rank, condition).map(Bound::exact).orElse(false);
  }

  private static Optional<Bound> bound(LogicalNode.Rank rank, Expr condition) {
    if (!(Exprs.columnFirst(condition) instanceof Expr.Call call)
        || !Exprs.isComparison(call)
        || !call.arguments().getFirst().equals(rank.place())
        || !(call.arguments().getLast() instanceof Expr.Literal literal)) {
      return Optional.empty();
    }
    Long given = literal.text() == null ? null : Longs.tryParse(literal.text());
    if (given == null) {
      return Optional.empty();
    }
    long value = Math.max(given, 0);
    return switch (call.function()) {
      case "<=" -> Optional.of(new Bound(value, true));
      case "<" -> Optional.of(new Bound(value - 1, true));
      case "=" -> Optional.of(new Bound(value, value <= 1));
      default -> Optional.empty();
    };
  }

  private record Bound(long last, boolean exact) {}
}
