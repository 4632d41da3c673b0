package io.tidemark.dataflow.time;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** Finds when a function of the time reaches a value. It rises, apart from its rare falls. */
public final class ClockInverse {
  /** Epochs have times from 1970 to some thousands of years later. */
  private static final long LAST_MICROS = 1L << 58;

  private static final int MAX_KNOWN_STEPS = 1024;

  private final LongUnaryOperator clock;
  private final ClockFalls falls;
  private final long firstValue;
  private final long lastValue;
  private final boolean onlyShifts;
  private final boolean countsMicros;

  /** The steps that were searched for, by the value to which they rise. */
  private final NavigableMap<Long, Step> knownSteps = new TreeMap<>();

  private Step lastStep = new Step(0, 0, 0);

  private record Step(long timeMicros, long valueBefore, long value) {
    boolean passes(long wanted) {
      return wanted > valueBefore && wanted <= value;
    }
  }

  public ClockInverse(Expr function) {
    clock = compile(function);
    falls = new ClockFalls(function);
    firstValue = valueAt(0);
    lastValue = valueAt(LAST_MICROS);
    onlyShifts = onlyShifts(function);
    countsMicros = function.type().kind() != SqlType.Kind.DATE;
  }

  /** Makes a function of the time callable, from one thread. */
  static LongUnaryOperator compile(Expr function) {
    Evaluator evaluator = Evaluator.strict(List.of(function));
    LongVector time = new LongVector();
    Batch row = new Batch(new Vector[] {time}, 1);
    return timeMicros -> {
      time.clear();
      time.add(timeMicros);
      return ((LongVector) evaluator.evaluate(row).column(0)).values[0];
    };
  }

  /**
   * Returns a time at which a test starts to hold, between one where it fails and one where not.
   */
  static long first(long failsMicros, long holdsMicros, LongPredicate test) {
    while (holdsMicros - failsMicros > 1) {
      long middle = (failsMicros + holdsMicros) / 2;
      if (test.test(middle)) {
        holdsMicros = middle;
      } else {
        failsMicros = middle;
      }
    }
    return holdsMicros;
  }

  /** Tells whether the function, having reached the value at this time, does so at others too. */
  boolean reachesRepeatedly(long value, long reachedMicros) {
    if (falls.areImpossible() || reachedMicros == 0 || reachedMicros == Lifetimes.NEVER) {
      return false;
    }
    for (ClockFalls.Fall fall : falls.near(reachedMicros)) {
      if (fall.after() < value && value <= fall.before()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the times at which the function reaches the value and falls below it, in turn. */
  List<Long> crossings(long value) {
    long reachedMicros = reaching(value);
    if (!reachesRepeatedly(value, reachedMicros)) {
      return List.of(reachedMicros);
    }
    List<Long> times = new ArrayList<>();
    long below = 0;
    for (ClockFalls.Fall fall : falls.near(reachedMicros)) {
      if (fall.after() < value && value <= fall.before()) {
        times.add(first(below, fall.timeMicros() - 1, at -> valueAt(at) >= value));
        below = fall.timeMicros();
        times.add(below);
      }
    }
    times.add(first(below, LAST_MICROS, at -> valueAt(at) >= value));
    return times;
  }

  /**
   * Returns the last time at which it is at most a value. Times before 1970 count as the last one.
   */
  public long lastAtMost(long value) {
    return crossings(value + 1).getLast() - 1;
  }

  /** Returns the least value that it has at a time or later. */
  public long leastFrom(long timeMicros) {
    long least = valueAt(timeMicros);
    for (ClockFalls.Fall fall : falls.near(timeMicros)) {
      if (fall.timeMicros() > timeMicros) {
        least = Math.min(least, fall.after());
      }
    }
    return least;
  }

  /** Returns a time at which it rises to the value, or {@link Lifetimes#NEVER}. */
  long reaching(long value) {
    if (value <= firstValue || value > lastValue) {
      return value <= firstValue ? 0 : Lifetimes.NEVER;
    }
    if (onlyShifts) {
      return value - firstValue;
    }
    if (!lastStep.passes(value)) {
      if (countsMicros
          && lastStep.value() - lastStep.valueBefore() == 1
          && isFirst(value - lastShift(), value)) {
        return value - lastShift();
      }
      Map.Entry<Long, Step> known = knownSteps.ceilingEntry(value);
      lastStep = known != null && known.getValue().passes(value) ? known.getValue() : search(value);
    }
    return lastStep.timeMicros();
  }

  /** Between two changes of a zone's clocks, a function of local time may be only a shift. */
  private long lastShift() {
    return lastStep.value() - lastStep.timeMicros();
  }

  private boolean isFirst(long timeMicros, long value) {
    return timeMicros > 0
        && timeMicros <= LAST_MICROS
        && valueAt(timeMicros) >= value
        && valueAt(timeMicros - 1) < value;
  }

  private Step search(long value) {
    long reached = first(0, LAST_MICROS, at -> valueAt(at) >= value);
    if (knownSteps.size() == MAX_KNOWN_STEPS) {
      knownSteps.clear();
    }
    Step step = new Step(reached, valueAt(reached - 1), valueAt(reached));
    knownSteps.put(step.value(), step);
    return step;
  }

  private long valueAt(long timeMicros) {
    return clock.applyAsLong(timeMicros);
  }

  private static boolean onlyShifts(Expr expr) {
    return expr.type().kind() != SqlType.Kind.DATE
        && !expr.type().isRoundedTimestamp()
        && !(expr instanceof Expr.Call call && !List.of("+", "-").contains(call.function()))
        && expr.children().stream().allMatch(ClockInverse::onlyShifts);
  }
}
