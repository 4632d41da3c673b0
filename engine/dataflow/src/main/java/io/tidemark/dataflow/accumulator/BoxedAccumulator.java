package io.tidemark.dataflow.accumulator;

import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps an object for each group that has rows, for the aggregates that are too rare to tune. */
abstract class BoxedAccumulator<S> extends Accumulator {
  /** A state is a few objects, and so is an array that is made of it. */
  private static final int STATE_BYTES = 160;

  private final List<@Nullable S> states = new ArrayList<>();

  abstract S newState();

  /** Hears of the rows that are about to be added, each once and in their order. */
  void prepare(Selection rows, Vector argument) {}

  abstract void add(S state, Vector argument, int row, long weight);

  abstract void merge(S state, StateReader in, int cursor);

  abstract void measure(S state, StateWriter out, int group);

  abstract void write(S state, StateWriter out, int group);

  /**
   * Appends the result.
   *
   * @throws SqlException instead, if it is out of range
   */
  abstract void appendResult(S state, Vector out);

  final @Nullable S stateIfAny(int group) {
    return states.get(group);
  }

  private S stateOf(int group) {
    S state = states.get(group);
    if (state == null) {
      meter.accept(STATE_BYTES);
      state = newState();
      states.set(group, state);
    }
    return state;
  }

  @Override
  public final void reserve(int groupCount) {
    while (states.size() < groupCount) {
      states.add(null);
    }
  }

  @Override
  public final void clear(int groupCount) {
    Collections.fill(states.subList(0, groupCount), null);
  }

  @Override
  public final void add(Selection rows, Vector argument) {
    prepare(rows, argument);
    for (int i = 0; i < rows.count; i++) {
      int row = rows.rows[i];
      add(stateOf(rows.groups[row]), argument, row, rows.weights[row]);
    }
  }

  @Override
  public final void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      if (in.unsigned(i) != 0) {
        merge(stateOf(in.groups[i]), in, i);
      }
    }
  }

  @Override
  public final void measure(StateWriter out) {
    out.needNumbers(1);
    for (int group = 0; group < out.groupCount; group++) {
      S state = states.get(group);
      if (state != null) {
        measure(state, out, group);
      }
    }
  }

  @Override
  public final void write(StateWriter out) {
    for (int group = 0; group < out.groupCount; group++) {
      S state = states.get(group);
      out.unsigned(group, state == null ? 0 : 1);
      if (state != null) {
        write(state, out, group);
      }
    }
  }

  @Override
  public final void results(int groupCount, Vector out, FailureSink failures) {
    out.clear();
    for (int group = 0; group < groupCount; group++) {
      S state = states.set(group, null);
      try {
        if (state == null) {
          out.addNull();
        } else {
          appendResult(state, out);
        }
      } catch (SqlException error) {
        out.addNull();
        failures.fail(group, error);
      }
    }
  }
}
