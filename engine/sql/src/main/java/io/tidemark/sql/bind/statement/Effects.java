package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Guards the calls that are made for what they do. The optimiser drops whatever is not selected, so
 * the statement would otherwise succeed without, say, having waited for an offset.
 */
final class Effects {
  private Effects() {}

  /** Takes the function of each such call in the statement's text. */
  static void requireKept(List<String> written, Statement bound) {
    if (written.isEmpty()
        || bound instanceof Statement.Ddl
        || bound instanceof Statement.ExplainQuery
        || bound instanceof Statement.ExplainView) {
      return;
    }
    List<String> lost = new ArrayList<>(written);
    if (bound instanceof Statement.Query query) {
      Rels.expressions(query.plan())
          .forEach(value -> findCalls(value, call -> lost.remove(call.function())));
    }
    if (!lost.isEmpty()) {
      throw SqlException.unsupported(
          lost.getFirst() + "() anywhere but in the select list of a SELECT without FROM");
    }
  }

  /** Reports each call behind a constant that decides its AND or OR. */
  static void findUnreached(Expr value, Consumer<Expr.Call> found) {
    Expr deciding =
        value instanceof Expr.Call call && Set.of(Exprs.AND, Exprs.OR).contains(call.function())
            ? Exprs.bool(call.function().equals(Exprs.OR))
            : null;
    boolean reached = true;
    for (Expr operand : value.children()) {
      if (reached) {
        findUnreached(operand, found);
        reached = deciding == null || !ConstantFolding.fold(operand).equals(deciding);
      } else {
        findCalls(operand, found);
      }
    }
  }

  private static void findCalls(Expr value, Consumer<Expr.Call> found) {
    if (value instanceof Expr.Call call) {
      found.accept(call);
    }
    value.children().forEach(child -> findCalls(child, found));
  }
}
