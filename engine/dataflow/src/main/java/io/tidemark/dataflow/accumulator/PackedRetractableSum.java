package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.memory.Native;
import io.tidemark.types.Vector;
import java.util.List;

/** A sum with a second field, which counts its terms. */
final class PackedRetractableSum extends PackedSum {
  private final ExactSum sums;
  private final BitField terms = BitField.atLeast(PackedCount.LEAST_BITS);

  PackedRetractableSum(ExactSum sums, boolean scaled) {
    super(sums, scaled);
    this.sums = sums;
  }

  @Override
  public List<BitField> fields() {
    return List.of(field, terms);
  }

  @Override
  public void addInPlace(long[] cells, int words, Selection rows, Vector argument) {
    int shift = field.shift(words);
    long sign = signBit(words);
    long most = field.unsigned(-1, words) >>> tagBits;
    long[] values = digitsOf(argument);
    byte[] scales = scalesOf(argument);
    int[] left = rows.room();
    int leftCount = 0;
    for (int i = 0; i < rows.count; i++) {
      int row = rows.rows[i];
      long cell = cells[row];
      if (BitField.wordsOf(cell) == words) {
        long weight = rows.weights[row];
        long address = terms.address(cell);
        long count = terms.unsigned(Native.getLong(address), words) + weight;
        long product = values[row] * weight;
        if (count >>> terms.bits(words) == 0
            && Math.multiplyHigh(values[row], weight) == product >> (Long.SIZE - 1)
            && tryAdd(
                field.address(cell), product, scales, row, shift, shift + tagBits, sign, most)) {
          // The sum may lie in the same eight bytes, so they are loaded again.
          Native.putLong(address, Native.getLong(address) + (weight << terms.shift(words)));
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
      merge(in, i, terms.unsigned(terms.load(in.data, in.spot(i)), in.spot(i)));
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
