package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Varint;
import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.math.BigDecimal;

/** Sums intervals part by part. */
final class IntervalSum extends BoxedAccumulator<IntervalSum.State> {
  /** Microseconds can pass a long's range and come back. The other parts start as ints. */
  static final class State {
    private long terms;
    private long months;
    private long days;
    private BigDecimal micros = BigDecimal.ZERO;
  }

  @Override
  State newState() {
    return new State();
  }

  @Override
  void add(State state, Vector argument, int row, long weight) {
    Interval value = (Interval) ((ObjectVector) argument).values[row];
    state.terms += weight;
    state.months += value.months() * weight;
    state.days += value.days() * weight;
    state.micros =
        state.micros.add(BigDecimal.valueOf(value.micros()).multiply(BigDecimal.valueOf(weight)));
  }

  @Override
  void merge(State state, StateReader in, int cursor) {
    state.terms += in.signed(cursor);
    state.months += in.signed(cursor);
    state.days += in.signed(cursor);
    state.micros = state.micros.add(in.decimal(cursor));
  }

  @Override
  void measure(State state, StateWriter out, int group) {
    out.needBytes(group, 3 * Varint.MAX_BYTES);
    out.needDecimal(group, state.micros);
  }

  @Override
  void write(State state, StateWriter out, int group) {
    out.signed(group, state.terms);
    out.signed(group, state.months);
    out.signed(group, state.days);
    out.decimal(group, state.micros);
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
                  Math.toIntExact(state.months),
                  Math.toIntExact(state.days),
                  state.micros.longValueExact()));
    } catch (ArithmeticException _) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
    }
  }
}
