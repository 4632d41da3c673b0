package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.format.Varint;
import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.math.BigDecimal;

/** Sums intervals part by part. */
final class IntervalSum extends BoxedAccumulator<IntervalSum.State> {
  /** Microseconds are whole. Stored with this scale, they say that months and days follow them. */
  private static final int WIDE_SCALE = 1;

  /** Each part can pass a long's range and come back. */
  static final class State {
    private long terms;
    private BigDecimal months = BigDecimal.ZERO;
    private BigDecimal days = BigDecimal.ZERO;
    private BigDecimal micros = BigDecimal.ZERO;

    private boolean isWide() {
      return Math.max(months.unscaledValue().bitLength(), days.unscaledValue().bitLength())
          >= Long.SIZE;
    }

    private BigDecimal storedMicros() {
      return isWide() ? micros.setScale(WIDE_SCALE) : micros;
    }
  }

  @Override
  State newState() {
    return new State();
  }

  @Override
  void add(State state, Vector argument, int row, long weight) {
    Interval value = (Interval) ((ObjectVector) argument).values[row];
    BigDecimal copies = BigDecimal.valueOf(weight);
    state.terms = Math.addExact(state.terms, weight);
    state.months = state.months.add(BigDecimal.valueOf(value.months()).multiply(copies));
    state.days = state.days.add(BigDecimal.valueOf(value.days()).multiply(copies));
    state.micros = state.micros.add(BigDecimal.valueOf(value.micros()).multiply(copies));
  }

  @Override
  void merge(State state, StateReader in, int cursor) {
    state.terms = Math.addExact(state.terms, in.signed(cursor));
    BigDecimal months = BigDecimal.valueOf(in.signed(cursor));
    BigDecimal days = BigDecimal.valueOf(in.signed(cursor));
    BigDecimal micros = in.decimal(cursor);
    boolean isWide = micros.scale() == WIDE_SCALE;
    state.months = state.months.add(isWide ? in.decimal(cursor) : months);
    state.days = state.days.add(isWide ? in.decimal(cursor) : days);
    state.micros = state.micros.add(micros.setScale(0));
  }

  @Override
  void measure(State state, StateWriter out, int group) {
    out.needBytes(group, 3 * Varint.MAX_BYTES);
    out.needDecimal(group, state.storedMicros());
    if (state.isWide()) {
      out.needDecimal(group, state.months);
      out.needDecimal(group, state.days);
    }
  }

  @Override
  void write(State state, StateWriter out, int group) {
    out.signed(group, state.terms);
    out.signed(group, state.months.longValue());
    out.signed(group, state.days.longValue());
    out.decimal(group, state.storedMicros());
    if (state.isWide()) {
      out.decimal(group, state.months);
      out.decimal(group, state.days);
    }
  }

  @Override
  void appendResult(State state, Vector out) {
    if (state.terms == 0) {
      out.addNull();
      return;
    }
    try {
      ((ObjectVector) out)
          .add(
              new Interval(
                  state.months.intValueExact(),
                  state.days.intValueExact(),
                  state.micros.longValueExact()));
    } catch (ArithmeticException _) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
    }
  }
}
