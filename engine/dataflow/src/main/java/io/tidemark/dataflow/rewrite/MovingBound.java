package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A join that only compares each row with one result of an aggregate, and shows nothing else of
 * that. As a join it would pair all of a key's rows again whenever the result changes.
 *
 * @param rows the key, the value that is compared, and the other columns that are needed
 * @param bounds the key and the bound
 * @param order the key and the value, in the direction in which the rows that pass come last
 * @param outputs over the columns of the rows
 */
public record MovingBound(
    Side rows, Side bounds, List<SortKey> order, boolean inclusive, List<Expr> outputs) {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");

  /**
   * One input.
   *
   * @param defers whether the compared value can fail, and so is caught. Its error then comes last.
   */
  public record Side(Rel rel, int keyCount, boolean nullsMatch, boolean defers) {
    public static Side of(Rel.Join join, Rel input, List<Expr> columns, boolean defersErrors) {
      int keyCount = join.leftKeys().size();
      Expr value = columns.get(keyCount);
      boolean defers = defersErrors && DeferredErrors.canFail(value);
      List<Expr> sent = new ArrayList<>(columns);
      if (defers) {
        sent.set(keyCount, DeferredErrors.caught(value));
        sent.add(DeferredErrors.errorOf(List.of(value)));
      }
      return new Side(
          new Rel.Project(input, List.copyOf(sent)), keyCount, join.nullsMatch(), defers);
    }

    /** Keeps the rows that can be compared. */
    public Pipeline compared(Pipeline sent) {
      List<Expr> columns = ExprTrees.columnsOf(sent.types());
      List<Expr> terms =
          Expr.map(
              columns.subList(nullsMatch ? keyCount : 0, keyCount + 1),
              column -> ExprTrees.predicate("is not null", column));
      Pipeline present = sent.filter(ExprTrees.and(terms).orElseThrow());
      return defers ? present.project(columns.subList(0, columns.size() - 1)) : present;
    }

    /** Keeps the key and the error. */
    public Pipeline errors(Pipeline sent) {
      return sent.project(errorColumns());
    }

    private List<Expr> errorColumns() {
      List<Expr> columns = ExprTrees.columnsOf(rel.types());
      return Stream.concat(
              columns.stream().limit(keyCount), Stream.of(columns.getLast()).filter(_ -> defers))
          .toList();
    }
  }

  /**
   * Returns a join of both sides' {@link Side#errors}, whose only use is to fail for the pairs that
   * the query would fail for.
   */
  public Optional<Rel.Join> failingPairs() {
    List<Expr> errors = new ArrayList<>();
    int width = 0;
    for (Side side : List.of(rows, bounds)) {
      width += side.errorColumns().size();
      if (side.defers) {
        errors.add(new Expr.ColumnRef(width - 1, SqlType.TEXT));
      }
    }
    List<Integer> keys = IntStream.range(0, rows.keyCount).boxed().toList();
    return errors.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Rel.Join(
                Rel.JoinKind.INNER,
                new Rel.Project(rows.rel, rows.errorColumns()),
                new Rel.Project(bounds.rel, bounds.errorColumns()),
                keys,
                keys,
                rows.nullsMatch,
                DeferredErrors.raise(DeferredErrors.first(errors))));
  }

  /** Takes unique keys that are known only of relations that keep changing. */
  public static Optional<MovingBound> of(Rel rel, UniqueKeys unique, boolean defersErrors) {
    if (!(rel instanceof Rel.Project(Rel below, List<Expr> outputs))
        || !((below instanceof Rel.Filter filter ? filter.input() : below)
            instanceof Rel.Join join)) {
      return Optional.empty();
    }
    List<Expr> terms =
        Stream.of(join.condition(), below instanceof Rel.Filter filter ? filter.condition() : null)
            .filter(Objects::nonNull)
            .toList();

    int width = join.left().types().size();
    boolean padsWithNulls = join.kind() == Rel.JoinKind.LEFT && join.condition() == null;
    if (!(join.kind() == Rel.JoinKind.INNER || padsWithNulls)
        || !unique.identifies(join.rightKeys(), join.right())
        || ExprTrees.columnsRead(outputs).length() > width
        || terms.size() != 1
        || !(terms.getFirst() instanceof Expr.Call(String comparison, List<Expr> sides, SqlType _))
        || !COMPARISONS.contains(comparison)
        || TimeCondition.mentionsNow(terms.getFirst())
        || AggregateJoinRewrite.apply(join).isPresent()) {
      return Optional.empty();
    }
    boolean swapped = ExprTrees.columnsRead(List.of(sides.getFirst())).length() > width;
    Expr value = sides.get(swapped ? 1 : 0);
    Expr bound = sides.get(swapped ? 0 : 1);
    if (ExprTrees.columnsRead(List.of(value)).length() > width
        || ExprTrees.columnsRead(List.of(bound)).nextSetBit(0) < width
        || value.type().kind() != bound.type().kind()
        || (padsWithNulls && !isNullWithoutMatch(bound, join))) {
      return Optional.empty();
    }
    return Optional.of(
        split(
            join,
            value,
            bound,
            comparison.startsWith("<") != swapped,
            comparison.endsWith("="),
            outputs,
            defersErrors));
  }

  private static MovingBound split(
      Rel.Join join,
      Expr value,
      Expr bound,
      boolean below,
      boolean inclusive,
      List<Expr> outputs,
      boolean defersErrors) {
    List<Expr> left = ExprTrees.columnsOf(join.left().types());
    List<Expr> right = ExprTrees.columnsOf(join.right().types());
    List<Expr> sent = new ArrayList<>(join.leftKeys().stream().map(left::get).toList());
    sent.add(value);
    int keyCount = join.leftKeys().size();
    List<Expr> places = new ArrayList<>(left);
    ExprTrees.columnsRead(outputs).stream()
        .forEach(column -> {
          if (!sent.contains(left.get(column))) {
            sent.add(left.get(column));
          }
          places.set(
              column, new Expr.ColumnRef(sent.indexOf(left.get(column)), left.get(column).type()));
        });
    List<Expr> limits = new ArrayList<>(join.rightKeys().stream().map(right::get).toList());
    limits.add(bound.substitute(Stream.concat(left.stream(), right.stream()).toList()));
    List<SortKey> order =
        new ArrayList<>(SortKey.ascending(IntStream.range(0, keyCount).boxed().toList()));
    order.add(new SortKey(keyCount, below, false));
    return new MovingBound(
        Side.of(join, join.left(), sent, defersErrors),
        Side.of(join, join.right(), limits, defersErrors),
        List.copyOf(order),
        inclusive,
        ExprTrees.substitute(outputs, places));
  }

  private static boolean isNullWithoutMatch(Expr bound, Rel.Join join) {
    try {
      return Evaluator.valueOf(
              bound.substitute(join.types().stream().map(ExprTrees::nullOf).toList()))
          .isNull(0);
    } catch (SqlException _) {
      return false;
    }
  }
}
