package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Varint;
import io.tidemark.types.BytesVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/** One cursor in each of many encoded states. Accumulators take turns to advance them all. */
public final class StateReader {
  byte[] data = {};
  int count;
  int[] groups = {};

  private int[] positions = {};
  private int[] ends = {};

  /** Puts a cursor at the start of each state that is not NULL. */
  public void open(BytesVector states, int[] stateGroups) {
    data = states.data;
    groups = Scratch.atLeast(groups, states.size);
    positions = Scratch.atLeast(positions, states.size);
    ends = Scratch.atLeast(ends, states.size);
    int opened = 0;
    for (int row = 0; row < states.size; row++) {
      groups[opened] = stateGroups[row];
      positions[opened] = states.starts[row];
      ends[opened] = states.starts[row] + states.lengths[row];
      opened += states.nulls[row] ? 0 : 1;
    }
    count = opened;
  }

  /** Drops the cursors that are at their end, and returns whether any is left. */
  public boolean dropFinished() {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (positions[i] < ends[i]) {
        groups[kept] = groups[i];
        positions[kept] = positions[i];
        ends[kept++] = ends[i];
      }
    }
    count = kept;
    return kept > 0;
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
