package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowOrder;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one side of a join, each as a word. That is the key itself if it is an integer or has
 * few bytes, so that finding it touches no string. Any other key's word is its hash.
 */
final class JoinKeys {
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  /** The keys' words. The array may be longer than {@link #size}. */
  long[] words = {};

  private final int[] columns;
  private final boolean nullsMatch;
  private final boolean areIntegers;

  /** Null if the key is one column whose values are equal exactly if their bits are. */
  private final @Nullable KeyCodec codec;

  private final BytesVector strings = new BytesVector();
  private final BitSet unmatchable = new BitSet();
  private int size;

  JoinKeys(List<SqlType> types, List<Integer> keyColumns, boolean nullsMatch) {
    this.nullsMatch = nullsMatch;
    columns = keyColumns.stream().mapToInt(column -> column).toArray();
    Vector only = columns.length == 1 && !nullsMatch ? Vector.of(types.get(columns[0])) : null;
    areIntegers = only instanceof LongVector;
    codec = areIntegers || only instanceof BytesVector ? null : KeyCodec.of(types, keyColumns);
  }

  int size() {
    return size;
  }

  long stringBytes() {
    return strings.used;
  }

  void clear() {
    strings.clear();
    unmatchable.clear();
    size = 0;
  }

  void add(Batch rows) {
    words = Scratch.atLeast(words, size + rows.size());
    for (int i = 0; !nullsMatch && i < columns.length; i++) {
      Vector column = rows.column(columns[i]);
      for (int row = 0; column.hasNulls && row < rows.size(); row++) {
        if (column.nulls[row]) {
          unmatchable.set(size + row);
        }
      }
    }
    if (areIntegers) {
      System.arraycopy(((LongVector) rows.column(columns[0])).values, 0, words, size, rows.size());
    } else if (codec == null) {
      strings.addRange(rows.column(columns[0]), 0, rows.size());
    } else {
      codec.encode(rows, strings);
    }
    for (int row = size; row < strings.size; row++) {
      words[row] = strings.nulls[row] ? 0 : wordOf(row);
    }
    size += rows.size();
  }

  /** Returns false if a NULL keeps a key from equalling any other. */
  boolean canMatch(int row) {
    return !unmatchable.get(row);
  }

  boolean equal(int row, JoinKeys other, int otherRow) {
    return words[row] == other.words[otherRow]
        && (areIntegers
            || words[row] >= 0
            || RowOrder.compareBytes(strings, row, other.strings, otherRow) == 0);
  }

  private long wordOf(int row) {
    int length = strings.lengths[row];
    return length < Long.BYTES
        ? Words.prefix(strings.data, strings.starts[row], length) | ((long) length << LENGTH_SHIFT)
        : Hashing.hash(strings, row) | Long.MIN_VALUE;
  }
}
