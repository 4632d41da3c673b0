package io.tidemark.dataflow.accumulator;

import static io.tidemark.storage.ValueEditor.NO_CELL;

import io.tidemark.storage.memory.Native;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sum with a second field, which counts its terms. */
final class PackedRetractableSum extends PackedSum {

  private final BitField terms = BitField.atLeast(PackedCount.LEAST_BITS);

  PackedRetractableSum(ExactSum sums, boolean scaled) {
    super(sums, scaled);
  }

  @Override
  public List<BitField> fields() {
    return List.of(field, terms);
  }

  @Override
  public void addInPlace(long[] cells, Selection rows, Vector argument) {
    long[] values = digitsOf(argument);
    byte[] scales = scalesOf(argument);
    rows.keepLeftBy(from -> add(cells, rows, from, values, scales));
  }

  private int add(long[] cells, Selection rows, int from, long[] values, byte @Nullable [] scales) {
    long[] table = field.table();
    int[] selected = rows.rows;
    long[] termTable = terms.table();
    int i = from;
    for (int end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (cell == NO_CELL) {
        break;
      }
      long weight = rows.weights[row];
      long address = BitField.address(termTable, cell);
      long count = terms.unsigned(Native.getLong(address), cell) + weight;
      long product = values[row] * weight;
      if (count >>> terms.bits(cell) != 0
          || Math.multiplyHigh(values[row], weight) != product >> (Long.SIZE - 1)
          || !tryAdd(table, cell, product, scales == null ? 1 : tagOf(scales[row]), tagBits)) {
        break;
      }
      // The sum may lie in the same eight bytes, so they are loaded again.
      Native.putLong(
          address, Native.getLong(address) + (weight << BitField.shift(termTable, cell)));
    }
    return i;
  }

  @Override
  public void merge(StateReader in) {
    long[] codes = field.signedAt(in);
    for (int i = 0; i < in.count; i++) {
      merge(in.groups[i], codes[i], terms.unsigned(terms.load(in.data, in.spot(i)), in.spot(i)));
    }
  }

  @Override
  public void load(StateReader in) {
    merge(in);
  }

  @Override
  public void results(byte[] data, long[] spots, int count, Vector out) {
    super.results(data, spots, count, out);
    for (int i = 0; i < count; i++) {
      if (terms.unsigned(terms.load(data, spots[i]), spots[i]) == 0) {
        out.setNull(i);
      }
    }
  }

  @Override
  public void measure(int[] words, int groupCount) {
    super.measure(words, groupCount);
    for (int group = 0; group < groupCount; group++) {
      words[group] = terms.wordsFor(PackedCount.bitsOf(sums.termsOf(group)), words[group]);
    }
  }

  @Override
  public void write(int group, byte[] data, long spot) {
    super.write(group, data, spot);
    terms.fill(data, spot, sums.termsOf(group));
  }
}
