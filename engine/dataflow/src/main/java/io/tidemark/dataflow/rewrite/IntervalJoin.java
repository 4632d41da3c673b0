package io.tidemark.dataflow.rewrite;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.time.TimeSum;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A join whose rows match only if their times are close. It gets one more key, the period in which
 * the left row's time lies, and a right row goes to each of the one or two periods that it can
 * match. A row then meets only its neighbours in time, and old periods are never read again.
 *
 * @param minMicros the least by which the right time follows the left
 */
public record IntervalJoin(
    Rel.Join join, int leftTime, int rightTime, long minMicros, long maxMicros) {
  /** Longer periods make fewer copies of the right rows, but more pairs that do not match. */
  private static final int WIDTHS_PER_PERIOD = 4;

  public static Optional<IntervalJoin> of(Rel.Join join) {
    Expr condition = join.condition();
    if (condition == null || join.kind() == Rel.JoinKind.FULL) {
      return Optional.empty();
    }
    List<TimeSum.Order> orders =
        condition
            .operands("and")
            .flatMap(term -> TimeSum.atLeastZero(term).flatMap(TimeSum::asOrder).stream())
            .toList();
    int width = join.left().types().size();
    for (TimeSum.Order lower : orders) {
      if (!(lower.earlier() instanceof Expr.ColumnRef left && left.index() < width)
          || !(lower.later() instanceof Expr.ColumnRef right && right.index() >= width)) {
        continue;
      }
      for (TimeSum.Order upper : orders) {
        IntervalJoin band =
            new IntervalJoin(
                join,
                left.index(),
                right.index() - width,
                -lower.slackMicros(),
                upper.slackMicros());
        if (upper.earlier().equals(right) && upper.later().equals(left) && band.isUsable()) {
          return Optional.of(band);
        }
      }
    }
    return Optional.empty();
  }

  private boolean isUsable() {
    return minMicros < maxMicros
        && join.left().types().get(leftTime).kind() == join.right().types().get(rightTime).kind();
  }

  /** Adds the period to left rows. */
  public Pipeline left(Pipeline rows) {
    return extended(rows, periodOf(rows, leftTime, 0));
  }

  /** Returns what adds the first period to right rows, and what adds the last if it is another. */
  public List<UnaryOperator<Pipeline>> right() {
    return List.of(
        rows -> extended(rows, periodOf(rows, rightTime, maxMicros)),
        rows -> {
          Expr last = periodOf(rows, rightTime, minMicros);
          return extended(
              rows.filter(ExprTrees.predicate("<>", last, periodOf(rows, rightTime, maxMicros))),
              last);
        });
  }

  /** Returns the join of the rows with their periods. Its inputs only tell their types. */
  public Rel.Join keyed() {
    Rel left = withPeriod(join.left(), leftTime);
    Rel right = withPeriod(join.right(), rightTime);
    return new Rel.Join(
        join.kind(),
        left,
        right,
        Stream.concat(join.leftKeys().stream(), Stream.of(join.left().types().size())).toList(),
        Stream.concat(join.rightKeys().stream(), Stream.of(join.right().types().size())).toList(),
        join.nullsMatch(),
        requireNonNull(join.condition())
            .substitute(
                withoutPeriods(
                    Stream.concat(left.types().stream(), right.types().stream()).toList())));
  }

  /** Returns the original join's columns among those of the {@link #keyed} one. */
  public List<Expr> withoutPeriods(List<SqlType> types) {
    List<Expr> columns = new ArrayList<>(ExprTrees.columnsOf(types));
    if (types.size() > join.left().types().size() + 1) {
      columns.removeLast();
    }
    columns.remove(join.left().types().size());
    return columns;
  }

  private Rel withPeriod(Rel side, int time) {
    Pipeline rows = Pipeline.identity(side.types());
    return new Rel.Project(side, extended(rows, periodOf(rows, time, 0)).outputs());
  }

  private Expr periodOf(Pipeline rows, int column, long earlierMicros) {
    SqlType type = rows.types().get(column);
    Expr time = new Expr.ColumnRef(column, type);
    return new Expr.Call(
        "date_bin",
        List.of(
            interval(WIDTHS_PER_PERIOD * (maxMicros - minMicros)),
            earlierMicros == 0
                ? time
                : new Expr.Call("-", List.of(time, interval(earlierMicros)), type),
            new Expr.Literal("2000-01-01 00:00:00", type)),
        type);
  }

  private static Expr interval(long micros) {
    return new Expr.Literal(micros + " microseconds", SqlType.INTERVAL);
  }

  private static Pipeline extended(Pipeline rows, Expr column) {
    return rows.project(
        Stream.concat(ExprTrees.columnsOf(rows.types()).stream(), Stream.of(column)).toList());
  }
}
