package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.expression.function.FilterGuards;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lets an expression of a kept operator give NULL where it would fail a row for nothing. For all
 * other rows it gives what it gave before, so the operator's state still fits.
 */
public final class ReuseErrorMasking {
  private static final Expr FALSE = new Expr.Literal("f", SqlType.BOOLEAN);

  private ReuseErrorMasking() {}

  /** Returns an expression that fails no row. */
  public static Expr caught(Expr expr) {
    return canFail(expr) ? valueOrNull(expr) : expr;
  }

  /** Returns an expression that fails no row which one of the conditions is sure to drop later. */
  public static Expr guarded(Expr expr, List<Expr> conditions) {
    if (conditions.isEmpty() || !canFail(expr)) {
      return expr;
    }
    if (TimeCondition.mentionsNow(expr)
        || EagerAggregation.isTotal(expr.mapChildren(child -> ExprTrees.nullOf(child.type())))) {
      // The compiler knows such expressions by their form.
      return expr.mapChildren(child -> guarded(child, conditions));
    }
    List<Expr> drops = conditions.stream().map(ReuseErrorMasking::surelyDrops).toList();
    Expr dropped =
        drops.size() == 1 ? drops.getFirst() : new Expr.Call("or", drops, SqlType.BOOLEAN);
    return FilterGuards.lenientIf(dropped, expr);
  }

  private static Expr surelyDrops(Expr condition) {
    return valueOrNull(
        ExprTrees.predicate("not", ExprTrees.predicate("coalesce", condition, FALSE)));
  }

  public static Rel withoutGuards(Rel plan) {
    return Rels.map(plan, id -> id, ReuseErrorMasking::withoutGuards);
  }

  private static Expr withoutGuards(Expr expr) {
    return isGuarded(expr)
        ? withoutGuards(((Expr.Case) expr).otherwise())
        : expr.mapChildren(ReuseErrorMasking::withoutGuards);
  }

  public static boolean canFail(Expr expr) {
    return !isCaught(expr)
        && (!EagerAggregation.isTotal(expr.mapChildren(child -> ExprTrees.nullOf(child.type())))
            || expr.children().stream().anyMatch(ReuseErrorMasking::canFail));
  }

  /** Returns whether an expression gives the same as an old one, for all rows that passed that. */
  public static boolean covers(Expr fresh, Expr old) {
    return covers(fresh, old, true);
  }

  public static boolean cover(List<Expr> fresh, List<Expr> old) {
    return cover(fresh, old, true);
  }

  /** Where the old expression may have caught an error, no NULL may take that error's place. */
  private static boolean covers(Expr fresh, Expr old, boolean oldErrorsFail) {
    if (fresh.equals(old)) {
      return true;
    }
    if (isGuarded(old) && !everFails(withoutGuards(old))) {
      return covers(fresh, withoutGuards(old), true);
    }
    if (isGuarded(old)) {
      return (isCaught(fresh) || (isGuarded(fresh) && guardsOf(fresh).containsAll(guardsOf(old))))
          && covers(fresh.children().getLast(), old.children().getLast(), false);
    }
    if ((isCaught(fresh) || isGuarded(fresh)) && !isCaught(old)) {
      return oldErrorsFail && covers(fresh.children().getLast(), old, true);
    }
    boolean catches =
        isCaught(old)
            || (old instanceof Expr.Call call && call.function().equals(Functions.ERROR_OF));
    return fresh.mapChildren(_ -> ExprTrees.TRUE).equals(old.mapChildren(_ -> ExprTrees.TRUE))
        && cover(fresh.children(), old.children(), oldErrorsFail && !catches);
  }

  private static boolean cover(List<Expr> fresh, List<Expr> old, boolean oldErrorsFail) {
    return fresh.size() == old.size()
        && IntStream.range(0, fresh.size())
            .allMatch(i -> covers(fresh.get(i), old.get(i), oldErrorsFail));
  }

  /** Stored plans have guards around IN, which have never had anything to catch. */
  private static boolean everFails(Expr expr) {
    return (expr instanceof Expr.Call call && List.of("in", "= any").contains(call.function()))
        ? call.arguments().stream().anyMatch(ReuseErrorMasking::canFail)
        : canFail(expr);
  }

  private static List<Expr> guardsOf(Expr guarded) {
    return withoutGuards(guarded.children().getFirst()).operands("or").toList();
  }

  private static boolean isGuarded(Expr expr) {
    return expr instanceof Expr.Case choice
        && choice.results().equals(List.of(valueOrNull(choice.otherwise())));
  }

  private static boolean isCaught(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(Functions.VALUE_OR_NULL);
  }

  private static Expr valueOrNull(Expr expr) {
    return new Expr.Call(Functions.VALUE_OR_NULL, List.of(expr), expr.type());
  }
}
