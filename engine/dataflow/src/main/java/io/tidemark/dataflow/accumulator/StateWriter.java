package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * One row of bytes for each group, to which accumulators append in turn. Each row first gets all
 * the room that it might need, so the result has gaps between its rows.
 */
public final class StateWriter {
  int groupCount;

  byte[] data = {};
  int[] positions = {};
  private int commonRoom;

  /** Starts to measure. */
  public void begin(int groups) {
    groupCount = groups;
    positions = Scratch.atLeast(positions, groups);
    Arrays.fill(positions, 0, groups, 0);
    commonRoom = 0;
  }

  /** Asks for room for this many numbers in every row. */
  void needNumbers(int count) {
    commonRoom += count * Varint.MAX_BYTES;
  }

  /** Asks for room for a byte string and its length in one row. */
  void needBytes(int group, int length) {
    positions[group] += Varint.MAX_BYTES + length;
  }

  void needDecimal(int group, BigDecimal value) {
    needBytes(group, Varint.MAX_BYTES + value.unscaledValue().bitLength() / Byte.SIZE + 1);
  }

  /** Ends the measuring, and replaces the vector's contents with the rows to be written. */
  public void allocate(BytesVector out) {
    out.reset(groupCount);
    int end = 0;
    for (int group = 0; group < groupCount; group++) {
      int room = commonRoom + positions[group];
      out.starts[group] = end;
      positions[group] = end;
      end = Math.addExact(end, room);
    }
    out.reserveBytes(end + Words.SLACK);
    out.used = end;
    data = out.data;
  }

  public void finish(BytesVector out) {
    for (int group = 0; group < groupCount; group++) {
      out.lengths[group] = positions[group] - out.starts[group];
    }
  }

  void unsigned(int group, long value) {
    positions[group] = Varint.write(data, positions[group], value);
  }

  void signed(int group, long value) {
    unsigned(group, Varint.zigzag(value));
  }

  void raw(int group, byte[] source, int start, int length) {
    System.arraycopy(source, start, data, positions[group], length);
    positions[group] += length;
  }

  /** As {@link #raw}, for a row that has room for {@link Words#SLACK} more bytes. */
  void shortRaw(int group, byte[] source, int start, int length) {
    Words.copy(source, start, data, positions[group], length);
    positions[group] += length;
  }

  void bytes(int group, byte[] value) {
    unsigned(group, value.length);
    raw(group, value, 0, value.length);
  }

  void decimal(int group, BigDecimal value) {
    signed(group, value.scale());
    bytes(group, value.unscaledValue().toByteArray());
  }
}
