package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.accumulator.Accumulator;
import io.tidemark.dataflow.accumulator.Accumulators;
import io.tidemark.dataflow.accumulator.Count;
import io.tidemark.dataflow.accumulator.EventErrors;
import io.tidemark.dataflow.accumulator.PackedStates;
import io.tidemark.dataflow.accumulator.Selection;
import io.tidemark.dataflow.accumulator.StateReader;
import io.tidemark.dataflow.accumulator.StateWriter;
import io.tidemark.plan.AggregateCall;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The accumulators of one aggregate, for groups that are numbered from 0. A group's state is theirs
 * one after another, and then, if any group has them, the errors of rows that could not be added.
 */
final class Groups {
  /** Stands in for the argument of {@code count(*)}. */
  private static final Vector NO_ARGUMENT = new LongVector();

  private final AggregateSpec spec;
  private final Accumulator[] accumulators;

  /**
   * The smallest of a group's errors as text. A minimum that can be retracted is just what they
   * need: it is there exactly while one of its rows is.
   */
  private final Accumulator errors;

  private final BytesVector errorTexts = new BytesVector();
  private final Selection selection = new Selection();
  private final StateReader reader = new StateReader();
  private final StateWriter writer = new StateWriter();
  private final @Nullable PackedStates packed;
  private boolean hasErrors;
  private int size;

  /** The groups below this have got a row or a state. */
  private int filled;

  Groups(AggregateSpec spec) {
    this(
        spec,
        call ->
            Accumulators.of(call, spec.inputTypes(), spec.retracts(call), spec.hashesExtremes()));
  }

  Groups(AggregateSpec spec, Function<AggregateCall, Accumulator> accumulatorOf) {
    this.spec = spec;
    accumulators = spec.states().stream().map(accumulatorOf).toArray(Accumulator[]::new);
    errors =
        spec.retractable() ? Accumulators.extreme(SqlType.TEXT, false, true) : new EventErrors();
    packed = PackedStates.of(accumulators, spec.states(), spec.inputTypes(), spec.retractable());
  }

  /** Gets the rows for an accumulator first, and leaves those selected that it does not take. */
  interface Shortcut {
    void take(int state, Selection rows, Vector argument);
  }

  @Nullable PackedStates packed() {
    return packed;
  }

  void growTo(int groupCount) {
    if (groupCount == size) {
      return;
    }
    size = groupCount;
    for (Accumulator accumulator : accumulators) {
      accumulator.reserve(size);
    }
    errors.reserve(size);
  }

  void clear() {
    if (size == 0 && !hasErrors) {
      return;
    }
    for (Accumulator accumulator : accumulators) {
      accumulator.clear(size);
    }
    if (hasErrors) {
      errors.clear(size);
    }
    hasErrors = false;
    size = 0;
    filled = 0;
  }

  void add(Batch rows, int[] rowGroups, AggregateInput feed) {
    add(rows, rowGroups, feed, (_, _, _) -> {});
  }

  void add(Batch rows, int[] rowGroups, AggregateInput feed, Shortcut shortcut) {
    selection.reset(rows.size(), rowGroups, rows.weights());
    for (AggregateInput.Binding binding : feed.bindings()) {
      selection.selectAll();
      if (binding.filter() != AggregateCall.NONE) {
        selection.keepTrue((LongVector) rows.column(binding.filter()));
      }
      Vector argument =
          binding.argument() == AggregateCall.NONE ? NO_ARGUMENT : rows.column(binding.argument());
      selection.keepPresent(argument);
      shortcut.take(binding.state(), selection, argument);
      if (selection.size() > 0) {
        accumulators[binding.state()].add(selection, argument);
      }
    }
    if (hasErrors && errors instanceof EventErrors events) {
      for (int row = 0; row < rows.size(); row++) {
        events.addSound(rowGroups[row]);
      }
    }
    filled = size;
  }

  /** Adds rows whose arguments could not be computed, with one error for each. */
  void addFailed(Batch rows, int[] rowGroups, List<SqlException> rowErrors) {
    errorTexts.clear();
    rowErrors.forEach(error -> errorTexts.add(error.toText()));
    selection.reset(rows.size(), rowGroups, rows.weights());
    errors.add(selection, errorTexts);
    beginErrors();
    filled = size;
    if (spec.retractable()) {
      accumulators[0].add(selection, NO_ARGUMENT);
    }
  }

  /** Adds each state that is not NULL to its group. */
  void merge(BytesVector states, int[] stateGroups) {
    reader.open(states, stateGroups);
    for (Accumulator accumulator : accumulators) {
      accumulator.merge(reader);
    }
    mergeErrors(states, stateGroups);
  }

  /** As {@link #merge}, for each group's stored state. Only a spill and a write may follow. */
  void mergeStored(BytesVector states, int[] stateGroups) {
    reader.open(states, stateGroups);
    if (packed != null) {
      packed.merge(reader);
    }
    for (Accumulator accumulator : accumulators) {
      accumulator.mergeStored(reader);
    }
    mergeErrors(states, stateGroups);
  }

  /** Reads one state into each empty group, as far as the wanted accumulators' results need it. */
  void load(BytesVector states, int[] stateGroups, BitSet wanted) {
    reader.open(states, stateGroups);
    if (packed != null) {
      packed.load(reader, wanted);
    }
    for (int state = 0; state < accumulators.length; state++) {
      if (wanted.get(state)) {
        accumulators[state].load(reader);
      } else {
        accumulators[state].skip(reader);
      }
    }
    mergeErrors(states, stateGroups);
  }

  private void mergeErrors(BytesVector states, int[] stateGroups) {
    if (reader.dropFinished()) {
      errors.merge(reader);
      beginErrors();
    }
    if (hasErrors && errors instanceof EventErrors events) {
      for (int row = 0; row < states.size; row++) {
        if (!states.nulls[row]) {
          events.addSound(stateGroups[row]);
        }
      }
    }
    filled = size;
  }

  /** Up to the first error all is sound, so nothing has to be noted for each row. */
  private void beginErrors() {
    if (!hasErrors && errors instanceof EventErrors events) {
      for (int group = 0; group < filled; group++) {
        events.addSound(group);
      }
    }
    hasErrors = true;
  }

  /** Moves large sets to their side tables, which are numbered from the given one on. */
  void spill(BytesVector keys, ShardWriter state, RelationId relation, int firstPart) {
    for (int i = 0; i < accumulators.length + (hasErrors ? 1 : 0); i++) {
      Accumulator accumulator = i < accumulators.length ? accumulators[i] : errors;
      accumulator.spill(
          keys, state, new TableId(relation, firstPart + i, accumulator.spillsInOrder()));
    }
  }

  /** Replaces the vector's contents with each group's state. */
  void write(BytesVector states) {
    writer.begin(size);
    for (Accumulator accumulator : accumulators) {
      accumulator.measure(writer);
    }
    if (hasErrors) {
      errors.measure(writer);
    }
    writer.allocate(states);
    for (Accumulator accumulator : accumulators) {
      accumulator.write(writer);
    }
    if (hasErrors) {
      errors.write(writer);
    }
    writer.finish(states);
  }

  /**
   * As {@link #write}, for the store. A group that was packed stays so if it can.
   *
   * @param packsAll whether to pack the others too
   */
  void writeStored(BytesVector states, BytesVector before, boolean packsAll) {
    if (packed == null) {
      write(states);
      return;
    }
    PackedStates form = packed;
    if (form.measure(
        size,
        group ->
            (packsAll || form.isPacked(before, group))
                && !(hasErrors && errors.mayHoldRows(group)))) {
      states.reset(size);
    } else {
      write(states);
    }
    form.write(states);
  }

  /** Turns into NULLs the states of groups whose rows have all been retracted. */
  void eraseEmpty(BytesVector states) {
    if (spec.retractable() && !spec.keys().isEmpty()) {
      Count rowCounts = (Count) accumulators[0];
      for (int group = 0; group < size; group++) {
        if (rowCounts.get(group) == 0) {
          states.setNull(group);
        }
      }
    }
  }

  void results(int state, Vector out, Accumulator.FailureSink failures) {
    accumulators[state].results(size, out, failures);
  }

  /** Reports the groups that hold rows with errors. */
  void reportErrors(Accumulator.FailureSink failures) {
    if (!hasErrors) {
      return;
    }
    errors.results(size, errorTexts, failures);
    for (int group = 0; group < size; group++) {
      if (!errorTexts.isNull(group)) {
        failures.fail(group, SqlException.fromText(errorTexts.text(group)));
      }
    }
  }
}
