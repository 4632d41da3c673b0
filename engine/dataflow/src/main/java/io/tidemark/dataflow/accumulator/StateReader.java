package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/** One cursor in each of many encoded states. Accumulators take turns to advance them all. */
public final class StateReader {
  /** Loops read a word ahead, and a number that may not be there. */
  private static final int SLACK = 3 * Long.BYTES;

  /** The states, and some bytes after them. */
  byte[] data = {};

  int count;
  int[] groups = {};

  int[] positions = {};
  int[] ends = {};
  private long[] numbers = {};

  /** Puts a cursor at the start of each state that is not NULL. */
  public void open(BytesVector states, int[] stateGroups) {
    data = states.data;
    reserve(states.size);
    int[] groups = this.groups;
    int[] positions = this.positions;
    int[] ends = this.ends;
    int[] starts = states.starts;
    int[] lengths = states.lengths;
    boolean[] nulls = states.nulls;
    int opened = 0;
    if (states.hasNulls) {
      for (int row = 0, size = states.size; row < size; row++) {
        groups[opened] = stateGroups[row];
        positions[opened] = starts[row];
        ends[opened] = starts[row] + lengths[row];
        opened += nulls[row] ? 0 : 1;
      }
    } else {
      opened = states.size;
      System.arraycopy(stateGroups, 0, groups, 0, opened);
      System.arraycopy(starts, 0, positions, 0, opened);
      for (int row = 0; row < opened; row++) {
        ends[row] = starts[row] + lengths[row];
      }
    }
    count = opened;

    int end = 0;
    for (int i = 0; i < opened; i++) {
      end = Math.max(end, ends[i]);
    }
    if (data.length - end < SLACK) {
      data = Arrays.copyOf(data, end + SLACK);
    }
  }

  private void reserve(int cursors) {
    groups = Scratch.atLeast(groups, cursors);
    positions = Scratch.atLeast(positions, cursors);
    ends = Scratch.atLeast(ends, cursors);
  }

  /** Gives the cursors of packed states to another reader, and returns whether there are any. */
  boolean moveTo(StateReader packed, ValueEditor.Format format) {
    int moved = countPacked(format);
    packed.reserve(count);
    packed.data = data;
    System.arraycopy(groups, 0, packed.groups, 0, moved);
    System.arraycopy(positions, 0, packed.positions, 0, moved);
    System.arraycopy(ends, 0, packed.ends, 0, moved);
    for (int i = moved, size = count; i < size; i++) {
      int at = positions[i];
      if (format.matches(Words.loadWithin(data, at), ends[i] - at)) {
        packed.set(moved++, groups[i], at, ends[i]);
      } else if (moved > 0) {
        set(i - moved, groups[i], at, ends[i]);
      }
    }
    packed.count = moved;
    count -= moved;
    return moved > 0;
  }

  /** Returns how many cursors come before the first of a general state. */
  private int countPacked(ValueEditor.Format format) {
    byte[] data = this.data;
    int[] positions = this.positions;
    int[] ends = this.ends;
    int i = 0;
    while (i < count && format.matches(Words.load(data, positions[i]), ends[i] - positions[i])) {
      i++;
    }
    return i;
  }

  private void set(int cursor, int group, int position, int end) {
    groups[cursor] = group;
    positions[cursor] = position;
    ends[cursor] = end;
  }

  /** Returns a packed state's {@linkplain BitField spot}. */
  long spot(int cursor) {
    return BitField.spot(positions[cursor], (ends[cursor] - positions[cursor]) >>> 3);
  }

  /** Returns an array with a place for each cursor. */
  long[] roomForNumbers() {
    numbers = Scratch.atLeast(numbers, count);
    return numbers;
  }

  /** Moves each cursor past a number. */
  void skipNumbers() {
    byte[] data = this.data;
    int[] positions = this.positions;
    for (int i = 0, end = count; i < end; i++) {
      positions[i] += Varint.length(data, positions[i]);
    }
  }

  /** Drops the cursors that are at their end, and returns whether any is left. */
  public boolean dropFinished() {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (positions[i] < ends[i]) {
        set(kept++, groups[i], positions[i], ends[i]);
      }
    }
    count = kept;
    return kept > 0;
  }

  /** Returns where in {@link #data} a cursor's state ends. */
  int end(int cursor) {
    return ends[cursor];
  }

  long unsigned(int cursor) {
    int at = positions[cursor];
    int length = Varint.length(data, at);
    positions[cursor] = at + length;
    return Varint.read(data, at, length);
  }

  long signed(int cursor) {
    return Varint.unzigzag(unsigned(cursor));
  }

  void skipNumber(int cursor) {
    positions[cursor] += Varint.length(data, positions[cursor]);
  }

  /** Passes over some bytes and returns where in {@link #data} they start. */
  int skip(int cursor, int length) {
    int at = positions[cursor];
    positions[cursor] = at + length;
    return at;
  }

  byte[] bytes(int cursor, int length) {
    int at = skip(cursor, length);
    return Arrays.copyOfRange(data, at, at + length);
  }

  byte[] bytes(int cursor) {
    return bytes(cursor, (int) unsigned(cursor));
  }

  BigDecimal decimal(int cursor) {
    int scale = (int) signed(cursor);
    return new BigDecimal(new BigInteger(bytes(cursor)), scale);
  }
}
