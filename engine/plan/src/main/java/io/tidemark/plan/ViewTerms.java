package io.tidemark.plan;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds a materialized view's expressions, which every node holds and each of its lanes compiles.
 */
public final class ViewTerms {
  private static final int MAX_WRITTEN_OUT = 250_000;

  /** A lane keeps a batch of results for each different call, cast and CASE. */
  private static final long MAX_COMPUTED = Runtime.getRuntime().maxMemory() / (64 << 10);

  private ViewTerms() {}

  public static void check(List<Expr> expressions) {
    Expr all = new Expr.Call("row", expressions, SqlType.UNKNOWN);
    if (all.exceeds(MAX_WRITTEN_OUT)) {
      throw tooComplex(
          "it expands to more than %d terms; each mention of a function's parameter copies the argument, so compute the inner calls in a subquery or in another view"
              .formatted(MAX_WRITTEN_OUT));
    }
    Set<Expr> computed = new HashSet<>();
    addComputed(all, computed);
    if (computed.size() > MAX_COMPUTED) {
      throw tooComplex(
          "it computes more than %d different values for a row, which needs nodes with more memory"
              .formatted(MAX_COMPUTED));
    }
  }

  /** Returns whether a view could hold so many copies of some expressions. */
  public static boolean fit(List<Expr> expressions, int copies) {
    return !new Expr.Call("row", expressions, SqlType.UNKNOWN)
        .exceeds(1 + MAX_WRITTEN_OUT / Math.max(1, copies));
  }

  /** Returns whether a term reads a column. */
  private static boolean addComputed(Expr term, Set<Expr> computed) {
    boolean varies = false;
    for (Expr child : term.children()) {
      varies |= addComputed(child, computed);
    }
    if (varies) {
      computed.add(term);
    }
    return varies || term instanceof Expr.ColumnRef;
  }

  private static SqlException tooComplex(String why) {
    return new SqlException(
        SqlState.STATEMENT_TOO_COMPLEX, "materialized view is too complex: " + why);
  }
}
