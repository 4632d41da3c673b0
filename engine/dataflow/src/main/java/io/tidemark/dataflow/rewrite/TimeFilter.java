package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.dataflow.time.TimeRule;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A filter that mentions {@code now()}, split into what happens before and after its rows wait.
 *
 * @param before has the other conditions, and yields the columns that wait and then the values of
 *     the rule
 * @param after the outputs, over the columns that wait
 */
public record TimeFilter(Rel before, TimeRule rule, List<Expr> after) {
  /** Splits a plan that has such a filter at its top, or under a projection there. */
  public static Optional<TimeFilter> of(Rel rel) {
    Rel below = rel instanceof Rel.Project project ? project.input() : rel;
    if (!(below instanceof Rel.Filter(Rel input, Expr condition))
        || !TimeCondition.mentionsNow(condition)) {
      return Optional.empty();
    }
    List<Expr> columns = ExprTrees.columnsOf(input.types());
    List<Expr> outputs = rel instanceof Rel.Project project ? project.expressions() : columns;
    List<Expr> sent = new ArrayList<>();
    List<Expr> places = new ArrayList<>(columns);
    ExprTrees.columnsRead(outputs).stream()
        .forEach(column -> {
          places.set(column, new Expr.ColumnRef(sent.size(), columns.get(column).type()));
          sent.add(columns.get(column));
        });
    TimeRule rule =
        TimeRule.of(condition.operands("and").filter(TimeCondition::mentionsNow).toList());
    sent.addAll(rule.values());
    Rel filtered = timeless(condition).<Rel>map(rest -> new Rel.Filter(input, rest)).orElse(input);
    return Optional.of(
        new TimeFilter(
            new Rel.Project(filtered, List.copyOf(sent)),
            rule,
            ExprTrees.substitute(outputs, places)));
  }

  /**
   * Moves an inner join's conditions on time into a filter above it.
   *
   * @param defersErrors whether the later conditions that can fail move too
   */
  public static Optional<Rel> lifted(Rel.Join join, boolean defersErrors) {
    Expr condition = join.condition();
    if (condition == null || !TimeCondition.mentionsNow(condition)) {
      return Optional.empty();
    }
    if (join.kind() != Rel.JoinKind.INNER) {
      throw TimeCondition.misuse();
    }
    List<Expr> lifted =
        defersErrors
            ? TimedErrors.lateTerms(condition)
            : condition.operands("and").filter(TimeCondition::mentionsNow).toList();
    Rel plain =
        new Rel.Join(
            join.kind(),
            join.left(),
            join.right(),
            join.leftKeys(),
            join.rightKeys(),
            join.nullsMatch(),
            ExprTrees.and(condition.operands("and").filter(term -> !lifted.contains(term)).toList())
                .orElse(null));
    return ExprTrees.and(lifted).map(timed -> new Rel.Filter(plain, timed));
  }

  private static Optional<Expr> timeless(Expr condition) {
    return ExprTrees.and(
        condition.operands("and").filter(term -> !TimeCondition.mentionsNow(term)).toList());
  }
}
