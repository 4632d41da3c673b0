package io.tidemark.sql.subquery;

import io.tidemark.plan.Expr;
import io.tidemark.sql.logical.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Follows the conditions under which CASE, AND, OR and coalesce compute each of their operands. */
final class Reached {
  /** Further ones are not followed, or a long list would cost the square of its length. */
  private static final int MAX_CONDITIONS = 32;

  private Reached() {}

  /** As {@link Expr#mapChildren}, and tells each child what holds in the rows that reach it. */
  static Expr mapChildren(
      Expr expr, List<Expr> conditions, BiFunction<Expr, List<Expr>, Expr> change) {
    if (expr instanceof Expr.Case choice) {
      List<Expr> tests = inTurn(choice.conditions(), "is not true", conditions, change);
      List<Expr> results = new ArrayList<>();
      List<Expr> open = conditions;
      for (Expr test : tests) {
        results.add(
            change.apply(choice.results().get(results.size()), with(open, "is true", test)));
        open = with(open, "is not true", test);
      }
      return new Expr.Case(
          tests, List.copyOf(results), change.apply(choice.otherwise(), open), choice.type());
    }
    if (expr instanceof Expr.Call(var function, var arguments, var type)) {
      return new Expr.Call(
          function, inTurn(arguments, Exprs.GOES_ON_IF.get(function), conditions, change), type);
    }
    return expr.mapChildren(child -> change.apply(child, conditions));
  }

  private static List<Expr> inTurn(
      List<Expr> operands,
      @Nullable String goesOnIf,
      List<Expr> conditions,
      BiFunction<Expr, List<Expr>, Expr> change) {
    List<Expr> changed = new ArrayList<>();
    List<Expr> open = conditions;
    for (Expr operand : operands) {
      changed.add(change.apply(operand, open));
      open = goesOnIf == null ? open : with(open, goesOnIf, changed.getLast());
    }
    return List.copyOf(changed);
  }

  private static List<Expr> with(List<Expr> conditions, String test, Expr operand) {
    return conditions.size() < MAX_CONDITIONS
        ? Exprs.concat(conditions, List.of(Exprs.test(test, operand)))
        : conditions;
  }
}
