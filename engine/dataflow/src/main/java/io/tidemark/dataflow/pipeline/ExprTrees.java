package io.tidemark.dataflow.pipeline;

import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Small operations on expression trees. */
public final class ExprTrees {
  public static final Expr TRUE = new Expr.Literal("t", SqlType.BOOLEAN);

  private ExprTrees() {}

  public static Expr nullOf(SqlType type) {
    return new Expr.Literal(null, type);
  }

  public static boolean isNull(Expr expr) {
    return expr instanceof Expr.Literal literal && literal.text() == null;
  }

  /** Returns a reference to each column of rows with these types. */
  public static List<Expr> columnsOf(List<SqlType> types) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(column -> new Expr.ColumnRef(column, types.get(column)))
        .toList();
  }

  public static BitSet allColumns(int count) {
    BitSet all = new BitSet();
    all.set(0, count);
    return all;
  }

  /** Returns the conjunction of some conditions, unless there are none. */
  public static Optional<Expr> and(List<Expr> terms) {
    return terms.size() < 2
        ? terms.stream().findFirst()
        : Optional.of(new Expr.Call("and", terms, SqlType.BOOLEAN));
  }

  public static Expr predicate(String function, Expr... arguments) {
    return new Expr.Call(function, List.of(arguments), SqlType.BOOLEAN);
  }

  /** Returns a value, or NULL unless a condition holds. */
  public static Expr when(Expr condition, Expr value) {
    return new Expr.Case(List.of(condition), List.of(value), nullOf(value.type()), value.type());
  }

  /** Replaces each column with the expression at its index. */
  public static List<Expr> substitute(List<Expr> exprs, List<Expr> columns) {
    return Expr.map(exprs, expr -> expr.substitute(columns));
  }

  /** Returns every node of the trees, as often as it occurs. */
  public static List<Expr> nodes(List<Expr> exprs) {
    List<Expr> found = new ArrayList<>(exprs);
    for (int next = 0; next < found.size(); next++) {
      found.addAll(found.get(next).children());
    }
    return found;
  }

  public static BitSet columnsRead(List<Expr> exprs) {
    BitSet read = new BitSet();
    for (Expr node : nodes(exprs)) {
      if (node instanceof Expr.ColumnRef column) {
        read.set(column.index());
      }
    }
    return read;
  }
}
