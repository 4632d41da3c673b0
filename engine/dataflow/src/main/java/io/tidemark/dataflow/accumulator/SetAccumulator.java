package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * An aggregate that must remember its values. A small set lies in its group's row. A large one lies
 * in a side table, under the group's key and the value, and the row holds only a summary.
 *
 * <p>A state is twice the number of values in the row, plus one if the number of values in the side
 * table follows. Then come the row's values, with their counts if they can be retracted.
 */
abstract class SetAccumulator extends Accumulator {
  /** The whole row is stored again at each change, which above this costs more than a probe. */
  private static final int MAX_INLINE_BYTES = 160;

  private static final int TYPICAL_ENTRY_OVERHEAD = 2;
  private static final int NO_VALUE = Varint.single(0);
  private static final int ONE_VALUE = Varint.single(2);

  final ValueCounts values = new ValueCounts();

  /** How many distinct values of each group are in the side table. */
  long[] spilled = {};

  /** What a subclass keeps beside the set. Their states follow the set's. */
  final List<Accumulator> summaries = new ArrayList<>();

  private final boolean retractable;
  private final BytesVector sideKeys = new BytesVector();
  private final BytesVector sideValues = new BytesVector();
  private int[] sideGroups = {};
  private int[] sideEntries = {};
  private long[] sideCounts = {};

  /**
   * Stored values that are never retracted stay encoded, and {@link #values} has only new ones. For
   * each group, how many those are and where they lie in {@link #keptData}.
   */
  private int[] keptCounts = {};

  private int[] keptStarts = {};
  private int[] keptLengths = {};
  private byte[] keptData = new byte[Words.SLACK];

  SetAccumulator(boolean retractable) {
    this.retractable = retractable;
  }

  /** Returns the bytes that stand for the selected rows' values, in the selection's order. */
  abstract BytesVector encode(Selection rows, Vector argument);

  /** Updates the summary for an entry that entered (+1) or left (-1) the side table. */
  abstract void spilledChanged(int group, int entry, int change);

  @Override
  final void chargeTo(LongConsumer queryMeter) {
    values.meter = queryMeter;
    summaries.forEach(summary -> summary.chargeTo(queryMeter));
  }

  @Override
  public final void reserve(int groupCount) {
    values.reserve(groupCount);
    spilled = Scratch.atLeast(spilled, groupCount);
    keptCounts = Scratch.atLeast(keptCounts, groupCount);
    keptStarts = Scratch.atLeast(keptStarts, groupCount);
    keptLengths = Scratch.atLeast(keptLengths, groupCount);
    summaries.forEach(summary -> summary.reserve(groupCount));
  }

  @Override
  public final void clear(int groupCount) {
    values.clear(groupCount);
    Arrays.fill(spilled, 0, groupCount, 0);
    Arrays.fill(keptCounts, 0, groupCount, 0);
    Arrays.fill(keptLengths, 0, groupCount, 0);
    summaries.forEach(summary -> summary.clear(groupCount));
  }

  @Override
  public void add(Selection rows, Vector argument) {
    BytesVector encoded = encode(rows, argument);
    for (int i = 0; i < rows.count; i++) {
      int row = rows.rows[i];
      long copies = retractable ? rows.weights[row] : Long.signum(rows.weights[row]);
      values.add(rows.groups[row], encoded.data, encoded.starts[i], encoded.lengths[i], copies);
    }
  }

  @Override
  public final void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      merge(in, i);
    }
    summaries.forEach(summary -> summary.merge(in));
  }

  @Override
  public final void mergeStored(StateReader in) {
    keptData = in.data;
    for (int i = 0; i < in.count; i++) {
      if (retractable || !keep(in, i)) {
        merge(in, i);
      }
    }
    summaries.forEach(summary -> summary.merge(in));
  }

  private void merge(StateReader in, int cursor) {
    int group = in.groups[cursor];
    long header = in.unsigned(cursor);
    if ((header & 1) != 0) {
      spilled[group] = in.unsigned(cursor);
    }
    for (long left = header >>> 1; left > 0; left--) {
      int length = (int) in.unsigned(cursor);
      int start = in.skip(cursor, length);
      values.add(group, in.data, start, length, retractable ? in.signed(cursor) : 1);
    }
  }

  /**
   * Keeps a stored set as it is encoded, and cancels the new values that it has. Returns false,
   * with the cursor unmoved, if the set is or becomes too large for its row.
   */
  private boolean keep(StateReader in, int cursor) {
    byte[] data = in.data;
    int group = in.groups[cursor];
    int start = in.positions[cursor] + 1;
    long word = Words.loadWithin(data, start - 1);
    int count = ((int) word & 0xff) >>> 2;
    int at = start + tinyLength(word) - 1;
    if (at - start >= Long.BYTES - 1 || values.size(group) > 0) {
      // The header must be one byte, and name no values in the side table.
      if ((word & 0b11) != NO_VALUE) {
        return false;
      }
      at = start;
      for (int left = count; left > 0; left--) {
        int lengthBytes = Varint.length(data, at);
        int length = (int) Varint.read(data, at, lengthBytes);
        if (values.size(group) > 0) {
          values.cancel(group, data, at + lengthBytes, length);
        }
        at += lengthBytes + length;
      }
      if (at - start + count + values.bytes(group, TYPICAL_ENTRY_OVERHEAD) > MAX_INLINE_BYTES) {
        return false;
      }
    }
    keptCounts[group] = count;
    keptStarts[group] = start;
    keptLengths[group] = at - start;
    in.positions[cursor] = at;
    return true;
  }

  /**
   * Returns the length of a state without counts that has no value or one, given its first word.
   * For any other, and for one that fills the word, it returns eight or more.
   */
  private static int tinyLength(long word) {
    int header = (int) word & 0xff;
    int second = (int) (word >>> Byte.SIZE) & 0xff;
    int hasValue = (NO_VALUE - header) >> (Integer.SIZE - 1);
    int isOther = ((header & ~(NO_VALUE ^ ONE_VALUE)) ^ NO_VALUE) | (~second & 1 & hasValue);
    return 1 + ((1 + (second >>> 1)) & hasValue) + Long.BYTES * isOther;
  }

  /** Leaves each group as if all of its values were in the side table, but without a summary. */
  @Override
  public final void skip(StateReader in) {
    for (int i = skipTiny(in, 0); i < in.count; i = skipTiny(in, i + 1)) {
      long header = in.unsigned(i);
      spilled[in.groups[i]] = (header >>> 1) + ((header & 1) == 0 ? 0 : in.unsigned(i));
      for (long left = header >>> 1; left > 0; left--) {
        in.skip(i, (int) in.unsigned(i));
        if (retractable) {
          in.unsigned(i);
        }
      }
    }
    summaries.forEach(summary -> summary.skip(in));
  }

  private int skipTiny(StateReader in, int from) {
    byte[] data = in.data;
    int[] positions = in.positions;
    int[] groups = in.groups;
    long[] spilled = this.spilled;
    int i = from;
    for (int end = retractable ? 0 : in.count; i < end; i++) {
      int length = tinyLength(Words.loadWithin(data, positions[i]));
      if (length >= Long.BYTES) {
        break;
      }
      spilled[groups[i]] = Math.min(length - 1, 1);
      positions[i] += length;
    }
    return i;
  }

  @Override
  public final void measure(StateWriter out) {
    out.needNumbers(1);
    for (int group = 0; group < out.groupCount; group++) {
      out.needBytes(
          group, keptLengths[group] + Words.SLACK + values.bytes(group, 2 * Varint.MAX_BYTES));
    }
    summaries.forEach(summary -> summary.measure(out));
  }

  @Override
  public final void write(StateWriter out) {
    for (int group = 0; group < out.groupCount; group++) {
      out.unsigned(
          group, 2L * (keptCounts[group] + values.size(group)) + Long.signum(spilled[group]));
      out.shortRaw(group, keptData, keptStarts[group], keptLengths[group]);
      if (spilled[group] > 0) {
        out.unsigned(group, spilled[group]);
      }
      for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
        out.unsigned(group, values.length(e));
        out.raw(group, values.data(), values.start(e), values.length(e));
        if (retractable) {
          out.signed(group, values.count(e));
        }
      }
    }
    summaries.forEach(summary -> summary.write(out));
  }

  @Override
  public void spill(BytesVector groupKeys, ShardWriter state, TableId table) {
    sideKeys.clear();
    for (int group = 0; group < groupKeys.size; group++) {
      if (mustSpill(group)) {
        takeEntries(groupKeys, group);
      }
    }
    if (sideKeys.size > 0) {
      updateSideTable(state, table);
    }
  }

  @Override
  public final boolean mayHoldRows(int group) {
    return spilled[group] != 0 || keptCounts[group] + values.size(group) > 0;
  }

  /** Appends a group's values and returns true, if all are in its row and take few enough bytes. */
  final boolean list(int group, int maxBytes, BytesVector out) {
    if (spilled[group] > 0
        || keptLengths[group] - keptCounts[group] + values.bytes(group, 0) > maxBytes) {
      return false;
    }
    for (int left = keptCounts[group], at = keptStarts[group]; left > 0; left--) {
      int lengthBytes = Varint.length(keptData, at);
      int length = (int) Varint.read(keptData, at, lengthBytes);
      out.add(keptData, at + lengthBytes, length);
      at += lengthBytes + length;
    }
    for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
      out.add(values.data(), values.start(e), values.length(e));
    }
    return true;
  }

  final boolean mustSpill(int group) {
    return spilled[group] > 0 || values.bytes(group, TYPICAL_ENTRY_OVERHEAD) > MAX_INLINE_BYTES;
  }

  private void takeEntries(BytesVector groupKeys, int group) {
    for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
      int row = sideKeys.size;
      sideGroups = Scratch.atLeast(sideGroups, row + 1);
      sideEntries = Scratch.atLeast(sideEntries, row + 1);
      sideGroups[row] = group;
      sideEntries[row] = e;
      Words.appendJoined(
          sideKeys, groupKeys, group, values.data(), values.start(e), values.length(e));
    }
    values.drop(group);
  }

  private void updateSideTable(ShardWriter state, TableId table) {
    sideValues.clear();
    state.get(table, sideKeys, sideValues);
    sideCounts = Scratch.atLeast(sideCounts, sideKeys.size);
    int changed = 0;
    for (int row = 0; row < sideKeys.size; row++) {
      long before = Counts.read(sideValues, row);
      long after = retractable ? Counts.sum(before, values.count(sideEntries[row]), table) : 1;
      int change = Long.signum(after) - Long.signum(before);
      if (change != 0) {
        spilled[sideGroups[row]] += change;
        spilledChanged(sideGroups[row], sideEntries[row], change);
      }
      Slices.move(sideKeys, row, changed);
      sideCounts[changed] = after;
      changed += after == before ? 0 : 1;
    }
    Slices.truncate(sideKeys, changed);
    sideValues.clear();
    for (int row = 0; row < changed; row++) {
      Counts.append(sideValues, sideCounts[row]);
    }
    state.put(table, sideKeys, sideValues);
  }
}
