package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.accumulator.Accumulator;
import io.tidemark.dataflow.accumulator.EventErrors;
import io.tidemark.dataflow.accumulator.PackedResults;
import io.tidemark.dataflow.accumulator.PackedStates;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.plan.AggregateCall;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns groups' keys and states into an aggregate's output rows. It belongs to one thread. */
public final class GroupDecoder {
  private final AggregateSpec spec;
  private final FailedGroups failedGroups;
  private final Groups groups;
  private final KeyCodec keyCodec;
  private final BitSet wantedStates = new BitSet();
  private final boolean wantsKeys;
  private final Vector[] keyColumns;
  private final Vector[] stateColumns;
  private final Vector[] columns;
  private final NavigableMap<Integer, SqlException> errors = new TreeMap<>();
  private final Accumulator.FailureSink onFailure = errors::putIfAbsent;

  /** The state of a group without rows, if the errors of failed rows are to be ignored. */
  private final byte @Nullable [] emptyState;

  private final @Nullable PackedResults packed;

  // The few general states among packed ones, and their results.
  private final BytesVector generalStates = new BytesVector();
  private final Vector[] generalColumns;

  private int[] storedRows = {};
  private int[] stateGroups = {};

  /** Makes a decoder of some output columns. The others come as empty vectors. */
  public GroupDecoder(AggregateSpec spec, BitSet wanted, FailedGroups failedGroups) {
    this.spec = spec;
    this.failedGroups = failedGroups;
    groups = new Groups(spec);
    // Where rows can be retracted, the failed ones are part of the group's count.
    emptyState = failedGroups != FailedGroups.FAIL && !spec.retractable() ? emptyState(spec) : null;
    keyCodec = KeyCodec.of(spec.keyTypes());
    keyColumns = Batch.vectorsOf(spec.keyTypes());
    List<SqlType> stateTypes = spec.states().stream().map(AggregateCall::type).toList();
    stateColumns = Batch.vectorsOf(stateTypes);
    columns = Batch.vectorsOf(spec.outputTypes());
    wanted.stream().forEach(this::want);
    wantsKeys = wanted.previousSetBit(keyColumns.length - 1) >= 0;
    PackedStates form = groups.packed();
    packed = form == null ? null : form.resultsOf(wantedStates);
    generalColumns = Batch.vectorsOf(stateTypes);
  }

  private static byte[] emptyState(AggregateSpec spec) {
    Groups one = new Groups(spec);
    one.growTo(1);
    BytesVector state = new BytesVector();
    one.write(state);
    return state.bytes(0);
  }

  /** Returns the states with NULL for each group that has nothing but errors. */
  private BytesVector withoutFailedGroups(BytesVector states, byte[] empty) {
    BytesVector sound = states;
    for (int row = 0; row < states.size; row++) {
      int start = states.starts[row];
      if (!states.nulls[row]
          && states.lengths[row] > empty.length
          && Arrays.equals(states.data, start, start + empty.length, empty, 0, empty.length)
          && EventErrors.lacksSoundRow(
              states.data,
              start + empty.length,
              start + states.lengths[row],
              failedGroups == FailedGroups.SKIP_AS_FIRST_KEPT)) {
        if (sound == states) {
          sound = new BytesVector();
          sound.gather(states, IntStream.range(0, states.size).toArray(), states.size);
        }
        sound.setNull(row);
      }
    }
    return sound;
  }

  private void want(int column) {
    int state = spec.outputs().get(column);
    if (state == AggregateSpec.FROM_KEY) {
      columns[column] = keyColumns[column];
    } else {
      columns[column] = stateColumns[state];
      wantedStates.set(state);
    }
  }

  /** Returns a row for each state that is not NULL, valid until the next call. */
  public Batch decode(BytesVector keys, BytesVector stored) {
    BytesVector states =
        emptyState == null || spec.keys().isEmpty()
            ? stored
            : withoutFailedGroups(stored, emptyState);
    errors.clear();
    storedRows = Scratch.atLeast(storedRows, states.size);
    if (packed != null && packed.open(states, storedRows)) {
      readPacked(packed, states);
      return rowsOf(keys, packed.size());
    }
    int count = 0;
    for (int row = 0; row < states.size; row++) {
      storedRows[count] = row;
      count += states.nulls[row] ? 0 : 1;
    }
    load(states);
    takeResults(groups, stateColumns, onFailure);
    return rowsOf(keys, count);
  }

  /** Does the same for groups in memory, which can only be cleared afterwards. */
  Batch decode(BytesVector keys, Groups held) {
    errors.clear();
    storedRows = Scratch.atLeast(storedRows, keys.size);
    Arrays.setAll(storedRows, row -> row);
    takeResults(held, stateColumns, onFailure);
    return rowsOf(keys, keys.size);
  }

  private void readPacked(PackedResults opened, BytesVector states) {
    for (int s = wantedStates.nextSetBit(0); s >= 0; s = wantedStates.nextSetBit(s + 1)) {
      opened.read(s, states, stateColumns[s]);
    }
    int count = opened.generalCount();
    if (count == 0) {
      return;
    }
    int[] rows = new int[count];
    Arrays.setAll(rows, i -> storedRows[opened.general(i)]);
    generalStates.select(states, rows, count);
    load(generalStates);
    takeResults(groups, generalColumns, (i, error) -> onFailure.fail(opened.general(i), error));
    for (int s = wantedStates.nextSetBit(0); s >= 0; s = wantedStates.nextSetBit(s + 1)) {
      for (int i = 0; i < count; i++) {
        stateColumns[s].nulls[opened.general(i)] = false;
        stateColumns[s].setFrom(opened.general(i), generalColumns[s], i);
      }
    }
  }

  /** Makes a group of each state that is not NULL. */
  private void load(BytesVector states) {
    stateGroups = Scratch.atLeast(stateGroups, states.size);
    int count = 0;
    for (int row = 0; row < states.size; row++) {
      stateGroups[row] = count;
      count += states.nulls[row] ? 0 : 1;
    }
    groups.clear();
    groups.growTo(count);
    groups.load(states, stateGroups, wantedStates);
  }

  private void takeResults(Groups filled, Vector[] results, Accumulator.FailureSink failures) {
    if (emptyState == null) {
      filled.reportErrors(failures);
    }
    for (int s = wantedStates.nextSetBit(0); s >= 0; s = wantedStates.nextSetBit(s + 1)) {
      filled.results(s, results[s], failures);
    }
  }

  private Batch rowsOf(BytesVector keys, int count) {
    if (wantsKeys) {
      for (Vector column : keyColumns) {
        column.clear();
      }
      keyCodec.decode(keys, storedRows, count, keyColumns);
    }
    return new Batch(columns, count);
  }

  /** Returns the last batch's rows whose values mean nothing, in order. */
  public List<RowFailure> failures() {
    return errors.isEmpty()
        ? List.of()
        : errors.entrySet().stream().map(e -> new RowFailure(e.getKey(), e.getValue())).toList();
  }

  /** Returns the state that one of the last batch's rows was made of. */
  public int storedRow(int row) {
    return storedRows[row];
  }

  /** Returns the key of one of the last batch's rows, in new vectors. */
  public Vector[] keyOf(BytesVector keys, int row) {
    Vector[] key = Batch.vectorsOf(spec.keyTypes());
    keyCodec.decode(keys, new int[] {storedRows[row]}, 1, key);
    return key;
  }
}
