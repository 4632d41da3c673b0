package io.tidemark.dataflow.time;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds when a function of the time, which never falls, first reaches a value. */
final class ClockInverse {
  /** Epochs have times from 1970 to some thousands of years later. */
  private static final long LAST_MICROS = 1L << 58;

  private static final int MAX_KNOWN_STEPS = 1024;

  private final Evaluator clock;
  private final LongVector time = new LongVector();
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

  ClockInverse(Expr function) {
    clock = Evaluator.strict(List.of(function));
    firstValue = valueAt(0);
    lastValue = valueAt(LAST_MICROS);
    onlyShifts = onlyShifts(function);
    countsMicros = function.type().kind() != SqlType.Kind.DATE;
  }

  /** Returns the time, which is {@link Lifetimes#NEVER} for a value that it never reaches. */
  long firstReaching(long value) {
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
    long before = 0;
    long reached = LAST_MICROS;
    while (reached - before > 1) {
      long middle = (before + reached) / 2;
      if (valueAt(middle) >= value) {
        reached = middle;
      } else {
        before = middle;
      }
    }
    if (knownSteps.size() == MAX_KNOWN_STEPS) {
      knownSteps.clear();
    }
    Step step = new Step(reached, valueAt(before), valueAt(reached));
    knownSteps.put(step.value(), step);
    return step;
  }

  private long valueAt(long timeMicros) {
    time.clear();
    time.add(timeMicros);
    return ((LongVector) clock.evaluate(new Batch(new Vector[] {time}, 1)).column(0)).values[0];
  }

  private static boolean onlyShifts(Expr expr) {
    return expr.type().kind() != SqlType.Kind.DATE
        && !(expr instanceof Expr.Call call && !List.of("+", "-").contains(call.function()))
        && expr.children().stream().allMatch(ClockInverse::onlyShifts);
  }
}
