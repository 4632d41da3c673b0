package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;

/**
 * The smallest error of each group whose rows are never retracted. It ends the group's state, and
 * only a group with an error has it. One more byte follows if that group has a sound row too, which
 * its other accumulators need not show: a view that skips must hide only the groups without one.
 *
 * <p>Earlier releases never wrote that byte, and wrote an empty error for some sound groups.
 */
public final class EventErrors extends Accumulator {
  private final BytesExtreme errors = new BytesExtreme(SqlType.TEXT, false);

  /** For each group, how many of the rows and states that it has got were sound. */
  private long[] soundParts = {};

  /** Notes that a group has got a sound row, or a state, which is sound unless it says not. */
  public void addSound(int group) {
    soundParts[group]++;
  }

  /**
   * Returns whether the end of a state leaves it open that its group has a sound row.
   *
   * @param emptyErrorsCount whether an empty error is to be taken for one
   */
  public static boolean lacksSoundRow(byte[] data, int at, int end, boolean emptyErrorsCount) {
    if (at == end) {
      return false;
    }
    int length = Varint.length(data, at);
    boolean empty = data[at] == Varint.single(0);
    byte[] padded = Arrays.copyOfRange(data, at, at + Varint.MAX_BYTES);
    return (!empty || emptyErrorsCount) && at + length + Varint.read(padded, 0, length) == end;
  }

  @Override
  public boolean mayHoldRows(int group) {
    return errors.get(group) != null;
  }

  @Override
  public void reserve(int groupCount) {
    errors.reserve(groupCount);
    soundParts = Scratch.atLeast(soundParts, groupCount);
  }

  @Override
  public void clear(int groupCount) {
    errors.clear(groupCount);
    Arrays.fill(soundParts, 0, groupCount, 0);
  }

  @Override
  public void add(Selection rows, Vector argument) {
    errors.add(rows, argument);
  }

  @Override
  public void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      if (lacksSoundRow(in.data, in.positions[i], in.end(i), false)) {
        soundParts[in.groups[i]]--;
      }
    }
    errors.merge(in);
  }

  @Override
  public void measure(StateWriter out) {
    errors.measure(out);
    out.needNumbers(1);
  }

  @Override
  public void write(StateWriter out) {
    for (int group = 0; group < out.groupCount; group++) {
      byte[] error = errors.get(group);
      if (error != null) {
        out.bytes(group, error);
        if (soundParts[group] > 0) {
          out.unsigned(group, 1);
        }
      }
    }
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    errors.results(groupCount, out, failures);
  }
}
