package io.tidemark.dataflow.time;

import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.Expr;
import io.tidemark.types.Timestamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;

/**
 * Finds the moments at which a function of the time falls. Only a change of a zone's clocks makes
 * it, as when local time repeats an hour. It belongs to one thread.
 */
final class ClockFalls {
  private static final long DAY_MICROS = 24 * 3600 * Timestamps.MICROS_PER_SECOND;

  /** Clocks change by half an hour or more, so two looks this far apart see the fall. */
  private static final long LOOK_MICROS = 300 * Timestamps.MICROS_PER_SECOND;

  private static final int MAX_KNOWN_DAYS = 4096;

  /** The function is {@code before} until this time, and then the smaller value {@code after}. */
  record Fall(long timeMicros, long before, long after) {}

  private final LongUnaryOperator whole;

  /** Its parts that use a zone. Rounding on top of one can make its fall too brief to be seen. */
  private final List<LongUnaryOperator> zonedParts = new ArrayList<>();

  private final Map<Long, List<Fall>> byDay = new HashMap<>();

  ClockFalls(Expr function) {
    whole = ClockInverse.compile(function);
    addZonedParts(function);
  }

  boolean areImpossible() {
    return zonedParts.isEmpty();
  }

  /** Returns, in order, at least the falls within a day of the time. */
  List<Fall> near(long timeMicros) {
    if (byDay.size() == MAX_KNOWN_DAYS) {
      byDay.clear();
    }
    return byDay.computeIfAbsent(timeMicros / DAY_MICROS, this::search);
  }

  private void addZonedParts(Expr expr) {
    if (expr instanceof Expr.Call(String function, List<Expr> arguments, _)
        && (function.equals("timezone")
            || function.equals(Zoning.ADD)
            || (function.equals("date_trunc") && arguments.size() > 2))) {
      zonedParts.add(ClockInverse.compile(expr));
    }
    expr.children().forEach(this::addZonedParts);
  }

  private List<Fall> search(long day) {
    SortedSet<Long> times = new TreeSet<>();
    for (LongUnaryOperator part : zonedParts) {
      long from = Math.max(0, day - 1) * DAY_MICROS;
      for (long last = part.applyAsLong(from); from < (day + 2) * DAY_MICROS; from += LOOK_MICROS) {
        long earlier = last;
        last = part.applyAsLong(from + LOOK_MICROS);
        if (last < earlier) {
          times.add(
              ClockInverse.first(from, from + LOOK_MICROS, at -> part.applyAsLong(at) < earlier));
        }
      }
    }
    return times.stream()
        .map(at -> new Fall(at, whole.applyAsLong(at - 1), whole.applyAsLong(at)))
        .filter(fall -> fall.after < fall.before)
        .toList();
  }
}
