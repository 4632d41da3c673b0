package io.tidemark.dataflow.rewrite;

import static io.tidemark.dataflow.pipeline.ExprTrees.predicate;
import static io.tidemark.dataflow.rewrite.DeferredErrors.FALSE;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A {@link TimeFilter} computes all its terms when a row comes, but whether the query reaches a
 * term can depend on the time. So a term's error waits beside its row, and is raised only while it
 * is reached.
 */
public final class TimedErrors {
  private TimedErrors() {}

  /** Rewrites a filter, or a projection of one, if the time decides whether it fails for a row. */
  public static Optional<Rel> apply(Rel rel) {
    Rel below = rel instanceof Rel.Project project ? project.input() : rel;
    if (!(below instanceof Rel.Filter(Rel input, Expr condition))) {
      return Optional.empty();
    }
    List<Expr> late = lateTerms(condition);
    if (late.isEmpty() || !failsByTime(late)) {
      return Optional.empty();
    }
    Rel rows =
        ExprTrees.and(condition.operands("and").filter(term -> !late.contains(term)).toList())
            .<Rel>map(early -> new Rel.Filter(input, early))
            .orElse(input);
    Expr error = new Expr.ColumnRef(input.types().size(), SqlType.TEXT);
    Expr reached = reachesError(late, "is true");
    List<Expr> passes = new ArrayList<>(Expr.map(late, TimedErrors::caught));
    passes.add(predicate("not", reached));
    Rel timed =
        new Rel.Filter(
            DeferredErrors.withFailingCopies(
                rows,
                DeferredErrors.errorOf(late.stream().flatMap(TimedErrors::timelessParts).toList())),
            DeferredErrors.choose(
                predicate("is null", error), ExprTrees.and(passes).orElseThrow(), reached));

    // Only the columns that are needed wait.
    List<Expr> columns = ExprTrees.columnsOf(input.types());
    List<Expr> outputs = rel instanceof Rel.Project project ? project.expressions() : columns;
    List<Expr> kept = new ArrayList<>(List.of(error));
    List<Expr> places = new ArrayList<>(columns);
    ExprTrees.columnsRead(outputs).stream()
        .forEach(column -> {
          places.set(column, new Expr.ColumnRef(kept.size(), columns.get(column).type()));
          kept.add(columns.get(column));
        });
    return Optional.of(
        new Rel.Project(
            new Rel.Filter(
                new Rel.Project(timed, List.copyOf(kept)),
                DeferredErrors.raise(new Expr.ColumnRef(0, SqlType.TEXT))),
            ExprTrees.substitute(outputs, places)));
  }

  /** Returns the terms of a conjunction that mention the time, or follow one and can fail. */
  static List<Expr> lateTerms(Expr condition) {
    return condition
        .operands("and")
        .dropWhile(term -> !TimeCondition.mentionsNow(term))
        .filter(term -> TimeCondition.mentionsNow(term) || DeferredErrors.canFail(term))
        .toList();
  }

  /** A comparison that comes first is reached at all times. */
  private static boolean failsByTime(List<Expr> terms) {
    boolean compares =
        terms.getFirst().children().stream().noneMatch(part -> part.type().equals(SqlType.BOOLEAN));
    return terms.stream()
        .skip(compares ? 1 : 0)
        .flatMap(TimedErrors::timelessParts)
        .anyMatch(DeferredErrors::canFail);
  }

  private static Stream<Expr> timelessParts(Expr expr) {
    return TimeCondition.mentionsNow(expr)
        ? expr.children().stream().flatMap(TimedErrors::timelessParts)
        : Stream.of(expr);
  }

  private static Expr caught(Expr expr) {
    return TimeCondition.mentionsNow(expr)
        ? expr.mapChildren(TimedErrors::caught)
        : DeferredErrors.caught(expr);
  }

  /** Returns a condition that holds while computing an expression would fail, and is never NULL. */
  private static Expr reachesError(Expr expr) {
    if (timelessParts(expr).noneMatch(DeferredErrors::canFail)) {
      return FALSE;
    }
    if (!TimeCondition.mentionsNow(expr)) {
      return predicate("is not null", DeferredErrors.errorOf(List.of(expr)));
    }
    return switch (expr) {
      case Expr.Call call when call.function().equals("and") ->
          reachesError(call.arguments(), "is not false");
      case Expr.Call call when call.function().equals("or") ->
          reachesError(call.arguments(), "is not true");
      case Expr.Call call when call.function().equals("coalesce") ->
          reachesError(call.arguments(), "is null");
      case Expr.Case choice -> {
        Expr rest = reachesError(choice.otherwise());
        for (int i = choice.conditions().size() - 1; i >= 0; i--) {
          Expr test = choice.conditions().get(i);
          rest =
              either(
                  reachesError(test),
                  DeferredErrors.choose(caught(test), reachesError(choice.results().get(i)), rest));
        }
        yield rest;
      }
      default ->
          expr.children().stream()
              .map(TimedErrors::reachesError)
              .reduce(FALSE, TimedErrors::either);
    };
  }

  /** Does the same for operands, of which each is computed if all before it pass a test. */
  private static Expr reachesError(List<Expr> operands, String goesOn) {
    Expr rest = FALSE;
    for (Expr operand : operands.reversed()) {
      rest =
          either(
              reachesError(operand),
              rest.equals(FALSE)
                  ? FALSE
                  : predicate("and", predicate(goesOn, caught(operand)), rest));
    }
    return rest;
  }

  private static Expr either(Expr first, Expr second) {
    return first.equals(FALSE)
        ? second
        : second.equals(FALSE) ? first : predicate("or", first, second);
  }
}
