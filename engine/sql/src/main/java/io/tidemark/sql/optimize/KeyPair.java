package io.tidemark.sql.optimize;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.logical.Exprs;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A condition that equates a value of a join's left input with one of its right input. */
record KeyPair(Expr condition, Expr left, Expr right, boolean nullsMatch) {
  static Optional<KeyPair> of(Expr condition, Set<ColumnRef> left, Set<ColumnRef> right) {
    if (!(condition instanceof Expr.Call call) || !Exprs.isEquality(call)) {
      return Optional.empty();
    }
    boolean nullsMatch = call.function().equals(Exprs.NOT_DISTINCT);
    return Stream.of(call.arguments(), call.arguments().reversed())
        .filter(pair -> belongsTo(pair.getFirst(), left) && belongsTo(pair.getLast(), right))
        .map(pair -> new KeyPair(condition, pair.getFirst(), pair.getLast(), nullsMatch))
        .findFirst();
  }

  private static boolean belongsTo(Expr value, Set<ColumnRef> side) {
    return !Exprs.isConstant(value) && Exprs.readsOnly(value, side);
  }
}
