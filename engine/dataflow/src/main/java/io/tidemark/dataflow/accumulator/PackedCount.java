package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.memory.Native;
import io.tidemark.types.Vector;
import java.util.List;

/** A count as an unsigned field. */
final class PackedCount implements PackedAccumulator {
  static final int LEAST_BITS = 8;

  private final Count counts;
  private final BitField field = BitField.atLeast(LEAST_BITS);

  PackedCount(Count counts) {
    this.counts = counts;
  }

  static int bitsOf(long count) {
    return Long.SIZE - Long.numberOfLeadingZeros(count);
  }

  @Override
  public List<BitField> fields() {
    return List.of(field);
  }

  /** Leaves a row that would bring a count to zero, since its group may then have to go. */
  @Override
  public void addInPlace(long[] cells, int words, Selection rows, Vector argument) {
    long offset = field.offsetFromCell(words);
    int shift = field.shift(words);
    long most = field.unsigned(-1, words);
    int[] selected = rows.rows;
    int[] left = rows.room();
    long[] weights = rows.weights;
    int leftCount = 0;
    for (int i = 0, end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (BitField.wordsOf(cell) == words) {
        long word = Native.getLong(cell + offset);
        long weight = weights[row];
        if (Long.compareUnsigned((word >>> shift & most) + weight - 1, most) < 0) {
          Native.putLong(cell + offset, word + (weight << shift));
          continue;
        }
      }
      left[leftCount++] = row;
    }
    rows.narrowTo(leftCount);
  }

  @Override
  public void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      long spot = in.spot(i);
      counts.add(in.groups[i], field.unsigned(field.load(in.data, spot), spot));
    }
  }

  @Override
  public void measure(int[] words, int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      words[group] = field.wordsFor(bitsOf(counts.get(group)), words[group]);
    }
  }

  @Override
  public void write(int group, byte[] data, long spot) {
    field.fill(data, spot, counts.get(group));
  }
}
