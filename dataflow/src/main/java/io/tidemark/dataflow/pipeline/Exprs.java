package io.tidemark.dataflow.pipeline;

import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Small operations on expression trees. */
public final class Exprs {
  public static final Expr TRUE = new Expr.Literal("t", SqlType.BOOLEAN);

  private Exprs() {}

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

  public static Expr predicate(String function, Expr... arguments) {
    return new Expr.Call(function, List.of(arguments), SqlType.BOOLEAN);
  }

  /** Replaces each column with the expression at its index. */
  static Expr substitute(Expr expr, List<Expr> columns) {
    return switch (expr) {
      case Expr.ColumnRef column -> columns.get(column.index());
      case Expr.Literal _, Expr.Parameter _ -> expr;
      case Expr.Cast cast -> new Expr.Cast(substitute(cast.operand(), columns), cast.type());
      case Expr.Call call ->
          new Expr.Call(call.function(), substitute(call.arguments(), columns), call.type());
      case Expr.Case choice ->
          new Expr.Case(
              substitute(choice.conditions(), columns),
              substitute(choice.results(), columns),
              substitute(choice.otherwise(), columns),
              choice.type());
    };
  }

  public static List<Expr> substitute(List<Expr> exprs, List<Expr> columns) {
    return exprs.stream().map(expr -> substitute(expr, columns)).toList();
  }

  /** Returns every node of the trees, as often as it occurs. */
  static List<Expr> nodes(List<Expr> exprs) {
    List<Expr> found = new ArrayList<>(exprs);
    for (int next = 0; next < found.size(); next++) {
      switch (found.get(next)) {
        case Expr.ColumnRef _, Expr.Literal _, Expr.Parameter _ -> {}
        case Expr.Cast cast -> found.add(cast.operand());
        case Expr.Call call -> found.addAll(call.arguments());
        case Expr.Case choice -> {
          found.addAll(choice.conditions());
          found.addAll(choice.results());
          found.add(choice.otherwise());
        }
      }
    }
    return found;
  }

  static BitSet columnsRead(List<Expr> exprs) {
    BitSet read = new BitSet();
    for (Expr node : nodes(exprs)) {
      if (node instanceof Expr.ColumnRef column) {
        read.set(column.index());
      }
    }
    return read;
  }
}
