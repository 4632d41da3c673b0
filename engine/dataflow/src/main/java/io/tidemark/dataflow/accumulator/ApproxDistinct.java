package io.tidemark.dataflow.accumulator;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.AggregateCall;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Implements {@link AggregateCall.Function#APPROX_COUNT}. A small group has the hashes of its
 * values, and a large one a {@link HyperLogLog}. If rows can be retracted, a side table has the
 * hashes behind each register, so the result is the one that the remaining rows alone would give.
 */
final class ApproxDistinct extends BoxedAccumulator<ApproxDistinct.State> {
  private static final int MOST_EXACT = 256;
  private static final int MOST_WAITING = HyperLogLog.REGISTERS / Long.BYTES;
  private static final byte[] NO_REGISTERS = {};
  private static final long[] NO_HASHES = {};

  private final KeyCodec codec;
  private final boolean retractable;
  private final Vector[] column = new Vector[1];
  private final BytesVector encoded = new BytesVector();

  /** The place in {@link #encoded} of the row that is added next. */
  private int next;

  /** A query has no stored registers to wait for. */
  private boolean isOfQuery;

  static final class State {
    /** Those that are not in the registers. */
    private LongCounts hashes;

    private byte[] registers = NO_REGISTERS;

    /** Hashes that may repeat. They need no set if the group is about to meet its registers. */
    private long[] waiting = NO_HASHES;

    private int waitingCount;

    /** How many hashes the side table has. */
    private long spilled;

    private State(LongCounts hashes) {
      this.hashes = hashes;
    }
  }

  ApproxDistinct(SqlType type, boolean retractable) {
    codec = KeyCodec.of(List.of(type));
    this.retractable = retractable;
  }

  @Override
  void chargeTo(LongConsumer queryMeter) {
    super.chargeTo(queryMeter);
    isOfQuery = true;
  }

  @Override
  State newState() {
    return new State(new LongCounts(meter));
  }

  @Override
  void prepare(Selection rows, Vector argument) {
    column[0] = argument;
    encoded.clear();
    codec.encode(column, rows.rows, rows.count, encoded);
    next = 0;
  }

  @Override
  void add(State state, Vector argument, int row, long weight) {
    long hash = Hashing.hash(encoded, next++);
    if (retractable) {
      state.hashes.add(hash, weight);
    } else if (state.registers.length > 0 || isOfQuery) {
      addHash(state, hash);
    } else {
      if (state.waitingCount == state.waiting.length) {
        state.waiting = Arrays.copyOf(state.waiting, Math.max(2, 2 * state.waitingCount));
      }
      state.waiting[state.waitingCount++] = hash;
      if (state.waitingCount == MOST_WAITING) {
        takeWaiting(state);
      }
    }
  }

  private void takeWaiting(State state) {
    for (int i = 0; i < state.waitingCount; i++) {
      addHash(state, state.waiting[i]);
    }
    state.waitingCount = 0;
  }

  private void addHash(State state, long hash) {
    if (state.registers.length > 0) {
      HyperLogLog.add(state.registers, hash);
    } else {
      state.hashes.add(hash, 1);
      condense(state);
    }
  }

  private void condense(State state) {
    if (!retractable && needsRegisters(state)) {
      byte[] registers = registersOf(state);
      for (long hash : state.hashes.presentKeys()) {
        HyperLogLog.add(registers, hash);
      }
      state.hashes =
          new LongCounts(_ -> {}); // The last one has paid for as much as this will hold.
    }
  }

  private static boolean needsRegisters(State state) {
    return state.hashes.size() > (state.registers.length > 0 ? 0 : MOST_EXACT);
  }

  private byte[] registersOf(State state) {
    if (state.registers.length == 0) {
      meter.accept(HyperLogLog.REGISTERS);
      state.registers = new byte[HyperLogLog.REGISTERS];
    }
    return state.registers;
  }

  @Override
  void merge(State state, StateReader in, int cursor) {
    state.spilled += in.unsigned(cursor);
    byte[] registers = in.bytes(cursor);
    if (state.registers.length == 0 && registers.length > 0) {
      meter.accept(registers.length);
      state.registers = registers;
    } else if (registers.length > 0) {
      HyperLogLog.addAll(state.registers, registers);
    }
    state.hashes.merge(in, cursor);
    condense(state);
  }

  @Override
  void measure(State state, StateWriter out, int group) {
    takeWaiting(state);
    out.needBytes(group, Varint.MAX_BYTES + state.registers.length);
    state.hashes.measure(out, group);
  }

  @Override
  void write(State state, StateWriter out, int group) {
    out.unsigned(group, state.spilled);
    out.bytes(group, state.registers);
    state.hashes.write(out, group);
  }

  @Override
  public void spill(BytesVector groupKeys, ShardWriter shard, TableId table) {
    for (int group = 0; retractable && group < groupKeys.size; group++) {
      State state = stateIfAny(group);
      if (state != null && needsRegisters(state)) {
        spill(state, groupKeys.bytes(group), shard, table);
      }
    }
  }

  /** The side table's keys are a group's and then a register's number. */
  private void spill(State state, byte[] groupKey, ShardWriter shard, TableId table) {
    SortedMap<Integer, LongCounts> changed = new TreeMap<>();
    for (int entry = 0; entry < state.hashes.size(); entry++) {
      long hash = state.hashes.key(entry);
      changed
          .computeIfAbsent(HyperLogLog.registerOf(hash), _ -> new LongCounts(meter))
          .add(hash, state.hashes.count(entry));
    }
    int[] numbers = Ints.toArray(changed.keySet());
    List<LongCounts> sets = List.copyOf(changed.values());
    Records rows = new Records();
    for (int register : numbers) {
      rows.keys.add(Bytes.concat(groupKey, Shorts.toByteArray((short) register)));
    }
    shard.get(table, rows.keys, rows.values);
    StateReader in = new StateReader();
    in.open(rows.values, IntStream.range(0, numbers.length).toArray());
    for (int cursor = 0; cursor < in.count; cursor++) {
      state.spilled -= sets.get(in.groups[cursor]).merge(in, cursor);
    }
    StateWriter out = new StateWriter();
    out.begin(numbers.length);
    IntStream.range(0, numbers.length).forEach(i -> sets.get(i).measure(out, i));
    BytesVector values = new BytesVector();
    out.allocate(values);
    IntStream.range(0, numbers.length).forEach(i -> sets.get(i).write(out, i));
    out.finish(values);
    byte[] registers = registersOf(state);
    for (int i = 0; i < numbers.length; i++) {
      long[] hashes = sets.get(i).presentKeys();
      state.spilled += hashes.length;
      registers[numbers[i]] = 0;
      for (long hash : hashes) {
        HyperLogLog.add(registers, hash);
      }
      if (hashes.length == 0) {
        values.setNull(i);
      }
    }
    shard.put(table, rows.keys, values);
    state.hashes = new LongCounts(meter);
    state.registers = state.spilled == 0 ? NO_REGISTERS : registers;
  }

  @Override
  void appendResult(State state, Vector out) {
    takeWaiting(state);
    boolean isExact = retractable ? state.spilled <= MOST_EXACT : state.registers.length == 0;
    ((LongVector) out)
        .add(
            isExact
                ? state.spilled + state.hashes.presentKeys().length
                : HyperLogLog.estimate(state.registers));
  }
}
