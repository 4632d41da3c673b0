package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides rows into parts that follow each other in an order, at bounds from a sample. The rows
 * that equal a bound are a part of their own, so every other part is smaller than the whole.
 */
final class RangePartitioning implements Partitioning {
  private static final int SAMPLES_PER_PART = 32;
  private static final int SAMPLED_PAGES_PER_PART = 2;

  private final KeyCodec codec;
  private final KeyCodec leading;
  private final byte[][] bounds;

  /**
   * The first word of each bound, and then enough of the greatest number to fill a power of two.
   */
  private final long[] words;

  /** Chooses the bounds between about so many parts, from a sample of at most so many bytes. */
  RangePartitioning(Spool rows, List<Field> order, int parts, long sampleBytes) {
    codec = new KeyCodec(order);
    leading = new KeyCodec(order.subList(0, 1));
    long fitting = sampleBytes / Math.ceilDiv(rows.bytes(), rows.rows());
    List<byte[]> sample = sample(rows, parts, Math.clamp(fitting, 1, SAMPLES_PER_PART * parts));
    sample.sort(Arrays::compareUnsigned);
    SortedSet<byte[]> chosen = new TreeSet<>(Arrays::compareUnsigned);
    for (int part = 1; part < parts; part++) {
      chosen.add(sample.get(part * sample.size() / parts));
    }
    bounds = chosen.toArray(byte[][]::new);
    words = new long[2 * Integer.highestOneBit(bounds.length)];
    Arrays.setAll(
        words,
        i -> i < bounds.length ? Words.sortable(bounds[i], 0, bounds[i].length) : Long.MAX_VALUE);
  }

  private List<byte[]> sample(Spool rows, int parts, int count) {
    List<Spool.Page> pages = rows.pages();
    int pageCount = Math.min(Math.min(count, pages.size()), SAMPLED_PAGES_PER_PART * parts);
    PageCodec decoder = new PageCodec(rows.shape());
    BytesVector keys = new BytesVector();
    for (long i = 0; i < pageCount; i++) {
      int middle = (int) ((2 * i + 1) * pages.size() / (2L * pageCount));
      Batch page = decoder.decode(pages.get(middle).handle().read());
      int[] picked = new int[Math.min(page.size(), count / pageCount)];
      Arrays.setAll(picked, k -> (2 * k + 1) * page.size() / (2 * picked.length));
      codec.encode(page.columns(), picked, picked.length, keys);
    }
    return IntStream.range(0, keys.size)
        .mapToObj(keys::bytes)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  @Override
  public int partCount() {
    return 2 * bounds.length + 1;
  }

  @Override
  public boolean hasOneKey(int part, double share) {
    return part % 2 == 1;
  }

  @Override
  public void assign(Batch rows, BytesVector keys, int[] parts) {
    keys.clear();
    // Only a row whose first value is that of a bound needs its whole key.
    leading.encode(rows, keys);
    int[] undecided = new int[rows.size()];
    int count = 0;
    for (int row = 0; row < rows.size(); row++) {
      int length = Math.min(Long.BYTES, keys.lengths[row]);
      long word = Words.sortable(keys.data, keys.starts[row], length);
      int below = countBelow(word);
      parts[row] = 2 * below;
      undecided[count] = row;
      count += ((words[below] ^ word) >>> (Long.SIZE - Byte.SIZE * length)) == 0 ? 1 : 0;
    }
    keys.clear();
    codec.encode(rows.columns(), undecided, count, keys);
    for (int i = 0; i < count; i++) {
      parts[undecided[i]] = partOf(keys.data, keys.starts[i], keys.lengths[i]);
    }
  }

  /** Returns how many bounds start with a smaller word. */
  private int countBelow(long word) {
    int low = 0;
    for (int step = words.length / 2; step > 0; step /= 2) {
      long bound = words[low + step - 1];
      long difference = bound - word;
      // The sign of the difference, also if that overflows. A branch would be mispredicted.
      low +=
          step & (int) ((difference ^ ((bound ^ word) & (difference ^ bound))) >> (Long.SIZE - 1));
    }
    return low;
  }

  private int partOf(byte[] data, int start, int length) {
    long word = Words.sortable(data, start, length);
    int low = countBelow(word);
    for (int high = words[low] == word ? bounds.length : low; low < high; ) {
      // Mostly only one bound starts with this word.
      int middle = words[low + 1] == word ? (low + high) >>> 1 : low;
      byte[] bound = bounds[middle];
      int order = Arrays.compareUnsigned(data, start, start + length, bound, 0, bound.length);
      if (order == 0) {
        return 2 * middle + 1;
      } else if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return 2 * low;
  }
}
