package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.Arrays;

/** Counts rows. */
public final class Count extends Accumulator {
  private long[] counts = {};

  public long get(int group) {
    return counts[group];
  }

  @Override
  public void reserve(int groupCount) {
    counts = Scratch.atLeast(counts, groupCount);
  }

  @Override
  public void clear(int groupCount) {
    Arrays.fill(counts, 0, groupCount, 0);
  }

  @Override
  public void add(Selection rows, Vector argument) {
    for (int i = 0; i < rows.count; i++) {
      int row = rows.rows[i];
      counts[rows.groups[row]] += rows.weights[row];
    }
  }

  @Override
  public void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      counts[in.groups[i]] += in.signed(i);
    }
  }

  @Override
  public void skip(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      in.skipNumber(i);
    }
  }

  @Override
  public void measure(StateWriter out) {
    out.needNumbers(1);
  }

  @Override
  public void write(StateWriter out) {
    for (int group = 0; group < out.groupCount; group++) {
      out.signed(group, counts[group]);
    }
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    out.reset(groupCount);
    System.arraycopy(counts, 0, ((LongVector) out).values, 0, groupCount);
  }
}
