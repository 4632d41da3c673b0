package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rels;
import io.tidemark.plan.Statement;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;

/**
 * Guards the calls that are made for what they do. The optimiser drops whatever is not selected, so
 * the statement would otherwise succeed without, say, having waited for an offset.
 */
final class Effects {
  private Effects() {}

  /** Takes the function of each such call in the statement's text. */
  static void requireKept(List<String> written, Statement bound) {
    if (written.isEmpty() || bound instanceof Statement.Ddl || bound instanceof Statement.Explain) {
      return;
    }
    List<String> lost = new ArrayList<>(written);
    if (bound instanceof Statement.Query query) {
      Rels.expressions(query.plan()).forEach(value -> remove(value, lost));
    }
    if (!lost.isEmpty()) {
      throw SqlException.unsupported(
          lost.getFirst() + "() anywhere but in the select list of a SELECT without FROM");
    }
  }

  private static void remove(Expr value, List<String> functions) {
    if (value instanceof Expr.Call call) {
      functions.remove(call.function());
    }
    value.children().forEach(child -> remove(child, functions));
  }
}
