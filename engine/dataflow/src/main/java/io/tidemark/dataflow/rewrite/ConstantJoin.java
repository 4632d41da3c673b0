package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.ViewTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An inner join with a few constant rows, as hopping windows have. It needs no state and no
 * exchange: each constant row extends a copy of the other side's rows.
 */
public record ConstantJoin(
    Rel.Join join, boolean constantsAreLeft, List<UnaryOperator<Pipeline>> copies) {
  /** Each copy is compiled and run by itself. */
  private static final int MAX_COPIES = 512;

  public static Optional<ConstantJoin> of(Rel.Join join) {
    if (join.kind() != Rel.JoinKind.INNER || join.nullsMatch()) {
      return Optional.empty();
    }
    return of(join, false).or(() -> of(join, true));
  }

  /** Returns the side that changes. */
  public Rel input() {
    return constantsAreLeft ? join.right() : join.left();
  }

  private static Optional<ConstantJoin> of(Rel.Join join, boolean constantsAreLeft) {
    Rel input = constantsAreLeft ? join.right() : join.left();
    List<List<Expr>> constants = rowsOf(constantsAreLeft ? join.left() : join.right());
    if (constants.isEmpty() || constants.size() * edgeCount(input) > MAX_COPIES) {
      return Optional.empty();
    }
    List<Expr> columns = ExprTrees.columnsOf(input.types());
    Optional<Expr> condition = conditionOf(join);
    List<UnaryOperator<Pipeline>> copies = new ArrayList<>();
    for (List<Expr> row : constants) {
      List<Expr> pair = new ArrayList<>(columns);
      pair.addAll(constantsAreLeft ? 0 : pair.size(), row);
      copies.add(
          rows -> condition.map(rows.project(pair)::filter).orElseGet(() -> rows.project(pair)));
    }
    return Optional.of(new ConstantJoin(join, constantsAreLeft, copies));
  }

  /**
   * Returns a plan's rows if it only lists them and they are not too long to write out, and
   * otherwise none.
   */
  static List<List<Expr>> rowsOf(Rel rel) {
    return switch (rel) {
      case Rel.Values values -> values.rows();
      case Rel.Project(Rel.Values values, List<Expr> outputs)
          when ViewTerms.fit(outputs, values.rows().size()) ->
          values.rows().stream().map(row -> ExprTrees.substitute(outputs, row)).toList();
      default -> List.of();
    };
  }

  /** Returns the most edges that a plan can compile to. */
  private static long edgeCount(Rel rel) {
    return switch (rel) {
      case Rel.Values values -> Math.max(1, values.rows().size());
      case Rel.Filter _, Rel.Project _, Rel.Union _ ->
          rel.inputs().stream().mapToLong(ConstantJoin::edgeCount).sum();
      case Rel.Join join when !rowsOf(join.left()).isEmpty() || !rowsOf(join.right()).isEmpty() ->
          Math.min(MAX_COPIES, edgeCount(join.left()) * edgeCount(join.right()));
      default -> 1;
    };
  }

  private static Optional<Expr> conditionOf(Rel.Join join) {
    List<Expr> columns = ExprTrees.columnsOf(join.types());
    List<Expr> terms = new ArrayList<>();
    for (int key = 0; key < join.leftKeys().size(); key++) {
      Expr right = columns.get(join.left().types().size() + join.rightKeys().get(key));
      terms.add(ExprTrees.predicate("=", columns.get(join.leftKeys().get(key)), right));
    }
    Stream.ofNullable(join.condition()).forEach(terms::add);
    return ExprTrees.and(terms);
  }
}
