package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.ViewTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A cross join with too many constant rows to copy each event for all of them as it is read. What a
 * projection above computes from one side alone is computed before, and so only once. The events of
 * one step of a hopping window then become equal rows, which are copied together.
 *
 * @param after turns the input's columns and the constants into the output
 */
public record WideCrossJoin(Rel input, Rel.Values constants, UnaryOperator<Pipeline> after) {
  /** Up to here the limit on an epoch's events bounds the copies well enough. */
  private static final int MIN_COPIES = 33;

  private static final int MAX_COPIES = 4096;

  /** These do not always evaluate all their arguments. */
  private static final Set<String> CONDITIONAL = Set.of("and", "or", "coalesce");

  /** Takes a join, or a projection of one. */
  public static Optional<WideCrossJoin> of(Rel rel) {
    return of(rel, true).or(() -> of(rel, false));
  }

  private static Optional<WideCrossJoin> of(Rel rel, boolean mayHoist) {
    if (!((rel instanceof Rel.Project project ? project.input() : rel) instanceof Rel.Join join)
        || join.kind() != Rel.JoinKind.INNER
        || !join.leftKeys().isEmpty()
        || (join.condition() != null && TimeCondition.mentionsNow(join.condition()))) {
      return Optional.empty();
    }
    boolean constantsAreLeft = ConstantJoin.rowsOf(join.right()).isEmpty();
    List<List<Expr>> rows = ConstantJoin.rowsOf(constantsAreLeft ? join.left() : join.right());
    if (rows.size() < MIN_COPIES || rows.size() > MAX_COPIES) {
      return Optional.empty();
    }
    Rel input = constantsAreLeft ? join.right() : join.left();
    int width = input.types().size();
    List<Expr> pair =
        ExprTrees.columnsOf(
            Stream.concat(input.types().stream(), rows.getFirst().stream().map(Expr::type))
                .toList());
    List<Expr> joined = new ArrayList<>(pair);
    Collections.rotate(joined, constantsAreLeft ? -width : 0);
    List<Expr> outputs =
        rel instanceof Rel.Project project
            ? ExprTrees.substitute(project.expressions(), joined)
            : joined;
    Optional<Expr> condition =
        Optional.ofNullable(join.condition()).map(term -> term.substitute(joined));

    // A row that the condition drops must not fail in the projection.
    boolean hoists = mayHoist && condition.isEmpty();
    Set<Expr> parts = new LinkedHashSet<>();
    Stream.concat(outputs.stream(), condition.stream())
        .forEach(expr -> collectParts(expr, width, hoists, parts));
    List<Expr> early = parts.stream().filter(part -> readsBelow(part, width)).toList();
    List<Expr> fixed = parts.stream().filter(part -> !readsBelow(part, width)).toList();
    if (!ViewTerms.fit(fixed, rows.size())) {
      return Optional.empty();
    }
    List<Expr> columns = Stream.concat(early.stream(), fixed.stream()).toList();
    List<List<Expr>> constants =
        rows.stream()
            .map(row ->
                ExprTrees.substitute(
                    fixed, Stream.concat(pair.stream().limit(width), row.stream()).toList()))
            .toList();
    if (!new ListedConstants().add(constants.stream().flatMap(List::stream).toList())) {
      return Optional.empty();
    }
    List<Expr> results = Expr.map(outputs, output -> over(columns, output));
    return Optional.of(
        new WideCrossJoin(
            new Rel.Project(input, early),
            new Rel.Values(constants, fixed.stream().map(Expr::type).toList()),
            copies ->
                condition
                    .map(term -> copies.filter(over(columns, term)))
                    .orElse(copies)
                    .project(results)));
  }

  /** Finds the largest parts of an expression that can be computed on one side. */
  private static void collectParts(Expr expr, int width, boolean hoists, Set<Expr> parts) {
    BitSet read = ExprTrees.columnsRead(List.of(expr));
    boolean oneSided = !read.isEmpty() && (read.length() <= width || read.nextSetBit(0) >= width);
    if (expr instanceof Expr.ColumnRef || (hoists && oneSided && mayComeEarly(expr, width))) {
      parts.add(expr);
      return;
    }
    boolean evaluatesAll =
        !(expr instanceof Expr.Case)
            && !(expr instanceof Expr.Call call && CONDITIONAL.contains(call.function()));
    expr.children().forEach(child -> collectParts(child, width, hoists && evaluatesAll, parts));
  }

  /**
   * An error in an aggregate's argument must fail only its groups, so of a row's values only the
   * periods are computed early.
   */
  private static boolean mayComeEarly(Expr expr, int width) {
    return !readsBelow(expr, width)
        || (expr instanceof Expr.Call call
            && List.of("date_bin", "date_trunc").contains(call.function()));
  }

  private static boolean readsBelow(Expr expr, int width) {
    return ExprTrees.columnsRead(List.of(expr)).length() <= width;
  }

  private static Expr over(List<Expr> columns, Expr expr) {
    return columns.contains(expr)
        ? new Expr.ColumnRef(columns.indexOf(expr), expr.type())
        : expr.mapChildren(child -> over(columns, child));
  }
}
