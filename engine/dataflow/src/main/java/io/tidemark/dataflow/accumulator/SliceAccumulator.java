package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the elements of some neighbours among a group's sorted items, which are those that {@link
 * Collect} takes. The summary of a large group is that slice itself.
 */
abstract class SliceAccumulator extends SetAccumulator {
  /** A group's row is written again at each change. */
  static final int MAX_SLICE_BYTES = 1 << 20;

  static final byte[] FIRST = {};

  /** A group is offered one slice at a time, so the order of slices means nothing. */
  private final BytesExtreme slices = new BytesExtreme(SqlType.BYTEA, false);

  private final BytesVector encoded = new BytesVector();

  /**
   * Some of a group's items. It has none if they would take too many bytes.
   *
   * @param rows how many the group has
   * @param before how many of those are less than the first of these
   */
  record Slice(long rows, long before, List<byte[]> items) {
    static Slice decode(byte @Nullable [] bytes) {
      if (bytes == null) {
        return new Slice(0, 0, List.of());
      }
      ByteBuffer in = ByteBuffer.wrap(bytes);
      Slice slice = new Slice(in.getLong(), in.getLong(), new ArrayList<>());
      while (in.hasRemaining()) {
        slice.items.add(new byte[in.getInt()]);
        in.get(slice.items.getLast());
      }
      return slice;
    }

    byte[] encode() {
      int size = items.stream().mapToInt(item -> Integer.BYTES + item.length).sum();
      ByteBuffer out = ByteBuffer.allocate(2 * Long.BYTES + size).putLong(rows).putLong(before);
      items.forEach(item -> out.putInt(item.length).put(item));
      return out.array();
    }

    byte[] first() {
      return items.isEmpty() ? FIRST : items.getFirst();
    }
  }

  SliceAccumulator() {
    super(true);
    summaries.add(slices);
  }

  /** Returns the slice of a group that has rows, given its last one with today's counts. */
  abstract Slice choose(SortedItems items, Slice last);

  @Override
  final BytesVector encode(Selection rows, Vector argument) {
    encoded.clear();
    for (int i = 0; i < rows.count; i++) {
      encoded.addFrom(argument, rows.rows[i]);
    }
    return encoded;
  }

  @Override
  public final boolean spillsInOrder() {
    return true;
  }

  @Override
  final void spilledChanged(int group, int entry, int change) {}

  @Override
  public final void spill(BytesVector groupKeys, ShardWriter state, TableId table) {
    Map<Integer, Slice> changed = new TreeMap<>();
    for (int group = 0; group < groupKeys.size; group++) {
      if (mustSpill(group) && values.size(group) > 0) {
        changed.put(group, recounted(group));
      }
    }
    super.spill(groupKeys, state, table);
    changed.forEach((group, last) -> {
      slices.forget(group);
      if (last.rows > 0) {
        byte[] slice = choose(SortedItems.of(state, table, groupKeys.bytes(group)), last).encode();
        slices.offer(group, slice, 0, slice.length);
      }
    });
  }

  /** Returns the stored slice, with counts that include the items in the group's row. */
  private Slice recounted(int group) {
    Slice stored = Slice.decode(slices.get(group));
    long rows = stored.rows;
    long before = stored.before;
    for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
      rows += values.count(e);
      before += Arrays.compareUnsigned(values.value(e), stored.first()) < 0 ? values.count(e) : 0;
    }
    return new Slice(rows, before, stored.items);
  }

  private Slice sliceOf(int group) {
    Slice last = recounted(group);
    if (spilled[group] > 0 || last.rows == 0) {
      return last;
    }
    NavigableMap<byte[], Long> items = new TreeMap<>(Arrays::compareUnsigned);
    for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
      items.put(values.value(e), values.count(e));
    }
    return choose(SortedItems.of(items), last);
  }

  @Override
  public final void results(int groupCount, Vector out, FailureSink failures) {
    out.clear();
    for (int group = 0; group < groupCount; group++) {
      Slice slice = sliceOf(group);
      if (!slice.items.isEmpty()) {
        ((ObjectVector) out).add(Collect.elementsOf(slice.items, false));
        continue;
      }
      out.addNull();
      if (slice.rows > 0) {
        failures.fail(
            group,
            new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "a group has collected over %d MB of values and sort keys"
                    .formatted(MAX_SLICE_BYTES >> 20)));
      }
    }
  }
}
