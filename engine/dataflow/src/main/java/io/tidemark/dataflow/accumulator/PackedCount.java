package io.tidemark.dataflow.accumulator;

import static io.tidemark.storage.ValueEditor.NO_CELL;

import io.tidemark.storage.memory.Native;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.List;

/** A count as an unsigned field. */
final class PackedCount implements PackedAccumulator, PackedResults.Fields {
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
  public void addInPlace(long[] cells, Selection rows, Vector argument) {
    rows.keepLeftBy(from -> add(cells, rows, from));
  }

  private int add(long[] cells, Selection rows, int from) {
    long[] table = field.table();
    int[] selected = rows.rows;
    long[] weights = rows.weights;
    int i = from;
    for (int end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (cell == NO_CELL) {
        break;
      }
      long address = BitField.address(table, cell);
      int shift = BitField.shift(table, cell);
      long most = BitField.most(table, cell);
      long word = Native.getLong(address);
      long weight = weights[row];
      if (Long.compareUnsigned((word >>> shift & most) + weight - 1, most) >= 0) {
        break;
      }
      Native.putLong(address, word + (weight << shift));
    }
    return i;
  }

  @Override
  public void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      long spot = in.spot(i);
      counts.add(in.groups[i], field.unsigned(field.load(in.data, spot), spot));
    }
  }

  @Override
  public void results(byte[] data, long[] spots, int count, Vector out) {
    out.reset(count);
    long[] values = ((LongVector) out).values;
    long[] table = field.table();
    for (int i = 0; i < count; i++) {
      values[i] = BitField.unsigned(table, BitField.load(table, data, spots[i]), spots[i]);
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
