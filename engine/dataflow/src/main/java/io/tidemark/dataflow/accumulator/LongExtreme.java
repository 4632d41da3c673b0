package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.Arrays;

/**
 * The minimum or maximum of integers, dates or timestamps that are never retracted. A state is
 * {@link #EMPTY}, or the zigzagged value plus {@link #FIRST_VALUE}, or, where that would wrap,
 * {@link #ESCAPE} and the value.
 */
final class LongExtreme extends NumberAccumulator {
  private static final int EMPTY = 0;
  private static final int ESCAPE = 1;
  private static final int FIRST_VALUE = 2;

  /**
   * Values are held xored with this, which orders them as unsigned numbers with the best last. An
   * empty group's zero then loses to any value.
   */
  private final long flip;

  private long[] best = {};
  private byte[] seen = {};

  LongExtreme(boolean maximum) {
    flip = maximum ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  @Override
  public void reserve(int groupCount) {
    best = Scratch.atLeast(best, groupCount);
    seen = Scratch.atLeast(seen, groupCount);
  }

  @Override
  public void clear(int groupCount) {
    Arrays.fill(best, 0, groupCount, 0);
    Arrays.fill(seen, 0, groupCount, (byte) 0);
  }

  @Override
  public void add(Selection rows, Vector argument) {
    long[] values = ((LongVector) argument).values;
    for (int i = 0; i < rows.count; i++) {
      int row = rows.rows[i];
      offer(rows.groups[row], values[row]);
    }
  }

  @Override
  int scaleOf(int group) {
    return seen[group] == 0 ? NO_NUMBER : 0;
  }

  @Override
  long digitsOf(int group) {
    return best[group] ^ flip;
  }

  @Override
  void addNumber(int group, long digits, int scale, long rowCount) {
    offer(group, digits);
  }

  private void offer(int group, long value) {
    best[group] =
        Math.max(best[group] ^ Long.MIN_VALUE, value ^ flip ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    seen[group] = 1;
  }

  @Override
  public void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      long code = in.unsigned(i);
      if (code != EMPTY) {
        offer(in.groups[i], code == ESCAPE ? in.signed(i) : Varint.unzigzag(code - FIRST_VALUE));
      }
    }
  }

  @Override
  public void skip(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      if (in.unsigned(i) == ESCAPE) {
        in.skipNumber(i);
      }
    }
  }

  @Override
  public void measure(StateWriter out) {
    out.needNumbers(2);
  }

  @Override
  public void write(StateWriter out) {
    for (int group = 0; group < out.groupCount; group++) {
      long value = best[group] ^ flip;
      if (seen[group] == 0) {
        out.unsigned(group, EMPTY);
      } else if (value == Long.MIN_VALUE || value == Long.MAX_VALUE) {
        out.unsigned(group, ESCAPE);
        out.signed(group, value);
      } else {
        out.unsigned(group, Varint.zigzag(value) + FIRST_VALUE);
      }
    }
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    out.reset(groupCount);
    long[] values = ((LongVector) out).values;
    for (int group = 0; group < groupCount; group++) {
      values[group] = best[group] ^ flip;
      if (seen[group] == 0) {
        out.setNull(group);
      }
    }
  }
}
