package io.tidemark.dataflow.accumulator;

import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The minimum or maximum of values of any type that are never retracted. */
final class BytesExtreme extends Accumulator {
  private static final int ARRAY_BYTES = 16;

  private final RankCodec codec;
  private byte[] @Nullable [] best = {};

  BytesExtreme(SqlType type, boolean maximum) {
    codec = new RankCodec(type, maximum);
  }

  byte @Nullable [] get(int group) {
    return best[group];
  }

  void forget(int group) {
    best[group] = null;
  }

  void offer(int group, byte[] data, int start, int length) {
    if (RankCodec.beats(data, start, length, best[group])) {
      // The result is a second copy.
      meter.accept(
          best[group] == null ? ARRAY_BYTES + 2L * length : 2L * (length - best[group].length));
      best[group] = Arrays.copyOfRange(data, start, start + length);
    }
  }

  BytesVector encode(Selection rows, Vector argument) {
    return codec.encode(rows, argument);
  }

  @Override
  public void reserve(int groupCount) {
    if (best.length < groupCount) {
      best = Arrays.copyOf(best, 2 * groupCount);
    }
  }

  @Override
  public void clear(int groupCount) {
    Arrays.fill(best, 0, groupCount, null);
  }

  @Override
  public void add(Selection rows, Vector argument) {
    BytesVector encoded = encode(rows, argument);
    for (int i = 0; i < rows.count; i++) {
      offer(rows.groups[rows.rows[i]], encoded.data, encoded.starts[i], encoded.lengths[i]);
    }
  }

  @Override
  public void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      int length = (int) in.unsigned(i);
      if (length > 0) {
        offer(in.groups[i], in.data, in.skip(i, length), length);
      }
    }
  }

  @Override
  public void measure(StateWriter out) {
    for (int group = 0; group < out.groupCount; group++) {
      byte[] value = best[group];
      out.needBytes(group, value == null ? 0 : value.length);
    }
  }

  @Override
  public void write(StateWriter out) {
    for (int group = 0; group < out.groupCount; group++) {
      byte[] value = best[group];
      if (value == null) {
        out.unsigned(group, 0);
      } else {
        out.bytes(group, value);
      }
    }
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    codec.decode(groupCount, this::get, out);
  }
}
