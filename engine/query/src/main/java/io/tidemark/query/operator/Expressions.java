package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Questions about expressions, and rewrites of them. */
public final class Expressions {
  private Expressions() {}

  /** Returns the columns that the expressions read, together with those of another set. */
  public static BitSet columns(BitSet others, Stream<Expr> expressions) {
    BitSet columns = (BitSet) others.clone();
    leaves(expressions, Expr.ColumnRef.class).forEach(column -> columns.set(column.index()));
    return columns;
  }

  /** Returns the parameters that the expressions use, each once. */
  public static List<Expr.Parameter> parameters(Stream<Expr> expressions) {
    return leaves(expressions, Expr.Parameter.class).distinct().toList();
  }

  /** Returns whether any of the expressions depends on the epoch's number or time. */
  public static boolean useEpoch(Stream<Expr> expressions) {
    return leaves(expressions, Expr.Call.class)
        .anyMatch(call -> List.of("now", "current_epoch").contains(call.function()));
  }

  public static boolean isConstant(Expr expr) {
    return leaves(Stream.of(expr), Expr.ColumnRef.class).findAny().isEmpty();
  }

  /** Returns the rows for which all conditions hold. */
  public static Rel filtered(Rel input, List<Expr> conditions) {
    return switch (conditions.size()) {
      case 0 -> input;
      case 1 -> new Rel.Filter(input, conditions.getFirst());
      default -> new Rel.Filter(input, new Expr.Call("and", conditions, SqlType.BOOLEAN));
    };
  }

  /** Returns references to {@code types.size()} columns from {@code first} on. */
  public static List<Expr> references(int first, List<SqlType> types) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(i -> new Expr.ColumnRef(first + i, types.get(i)))
        .toList();
  }

  /** Replaces the nodes that have no operands. */
  public static Expr mapLeaves(Expr expr, UnaryOperator<Expr> change) {
    return expr.children().isEmpty()
        ? change.apply(expr)
        : expr.mapChildren(child -> mapLeaves(child, change));
  }

  private static <T extends Expr> Stream<T> leaves(Stream<Expr> expressions, Class<T> kind) {
    List<Expr> found = new ArrayList<>();
    UnaryOperator<Expr> collect =
        leaf -> {
          found.add(leaf);
          return leaf;
        };
    expressions.forEach(expr -> mapLeaves(expr, collect));
    return found.stream().filter(kind::isInstance).map(kind::cast);
  }
}
