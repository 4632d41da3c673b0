package io.tidemark.dataflow.rewrite;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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

  private static final long MAX_SHIFT_MICROS = 1L << 52;
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");

  /** A sum of time columns, each with its factor, and a constant. */
  private record Sum(Map<Integer, Integer> factors, long micros) {
    Sum plus(Sum other, int sign) {
      Map<Integer, Integer> both = new TreeMap<>(factors);
      other.factors.forEach((column, factor) -> both.merge(column, sign * factor, Integer::sum));
      return new Sum(both, micros + sign * other.micros);
    }
  }

  public static Optional<IntervalJoin> of(Rel.Join join) {
    Expr condition = join.condition();
    if (condition == null || join.kind() == Rel.JoinKind.FULL) {
      return Optional.empty();
    }
    List<Sum> positive =
        condition.operands("and").flatMap(term -> atLeastZero(term).stream()).toList();
    int width = join.left().types().size();
    for (Sum lower : positive) {
      List<Integer> columns = List.copyOf(lower.factors.keySet());
      if (columns.size() != 2
          || columns.getFirst() >= width
          || columns.getLast() < width
          || !List.copyOf(lower.factors.values()).equals(List.of(-1, 1))) {
        continue;
      }
      for (Sum upper : positive) {
        IntervalJoin band =
            new IntervalJoin(
                join, columns.getFirst(), columns.getLast() - width, -lower.micros, upper.micros);
        if (upper.factors.equals(Map.of(columns.getFirst(), 1, columns.getLast(), -1))
            && band.isUsable()) {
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

  /** Returns a sum that is not negative wherever a comparison holds. */
  private static Optional<Sum> atLeastZero(Expr term) {
    if (!(term instanceof Expr.Call(String name, List<Expr> sides, SqlType _))
        || !COMPARISONS.contains(name)) {
      return Optional.empty();
    }
    List<Expr> falling = name.startsWith(">") ? sides : sides.reversed();
    return combined(falling, -1);
  }

  private static Optional<Sum> combined(List<Expr> two, int sign) {
    return sumOf(two.getFirst())
        .flatMap(first -> sumOf(two.getLast()).map(last -> first.plus(last, sign)));
  }

  /** Months, and days in a time zone, have no fixed length. A call names its zone. */
  private static Optional<Sum> sumOf(Expr expr) {
    SqlType.Kind kind = expr.type().kind();
    return switch (expr) {
      case Expr.ColumnRef column
          when kind == SqlType.Kind.TIMESTAMP || kind == SqlType.Kind.TIMESTAMPTZ ->
          Optional.of(new Sum(Map.of(column.index(), 1), 0));
      case Expr.Literal literal when kind == SqlType.Kind.INTERVAL && literal.text() != null -> {
        Interval shift = (Interval) ((ObjectVector) Evaluator.valueOf(literal)).values[0];
        double micros = (double) shift.days() * Timestamps.MICROS_PER_DAY + (double) shift.micros();
        yield shift.months() == 0 && Math.abs(micros) < MAX_SHIFT_MICROS
            ? Optional.of(
                new Sum(Map.of(), shift.days() * Timestamps.MICROS_PER_DAY + shift.micros()))
            : Optional.empty();
      }
      case Expr.Call(String name, List<Expr> two, SqlType _)
          when two.size() == 2 && (name.equals("+") || name.equals("-")) ->
          combined(two, name.equals("+") ? 1 : -1);
      default -> Optional.empty();
    };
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
