package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.Arrays;

/** Counts rows. It fails before it wraps around, which the rows of several joins can make it do. */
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
      add(rows.groups[row], rows.weights[row]);
    }
  }

  void add(int group, long count) {
    counts[group] = Math.addExact(counts[group], count);
  }

  @Override
  public void merge(StateReader in) {
    byte[] data = in.data;
    int[] positions = in.positions;
    int[] groups = in.groups;
    long[] counts = this.counts;
    for (int i = 0, end = in.count; i < end; i++) {
      int at = positions[i];
      long word = Words.loadWithin(data, at);
      int length = Varint.lengthIn(word);
      positions[i] = at + length;
      long count = Varint.unzigzag(Varint.read(data, at, word, length));
      counts[groups[i]] = Math.addExact(counts[groups[i]], count);
    }
  }

  @Override
  public void skip(StateReader in) {
    in.skipNumbers();
  }

  @Override
  public void measure(StateWriter out) {
    out.needNumbers(1);
  }

  @Override
  public void write(StateWriter out) {
    byte[] data = out.data;
    int[] positions = out.positions;
    long[] counts = this.counts;
    for (int group = 0, end = out.groupCount; group < end; group++) {
      positions[group] = Varint.write(data, positions[group], Varint.zigzag(counts[group]));
    }
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    out.reset(groupCount);
    System.arraycopy(counts, 0, ((LongVector) out).values, 0, groupCount);
  }
}
