package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Prefetch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Some rows, taken apart, and in one group for each partition. It belongs to one lane. */
final class Arrivals {
  /** How many rows' cells and blocks are fetched together. */
  private static final int FETCHED_ROWS = 128;

  private static final int FEW_ROWS = 12;

  private final Shape shape;
  private final RowFormat format;
  private final RowList list;
  private final long[] fetched = new long[FETCHED_ROWS];
  private int[] all = {};
  private int[] spare = {};
  private long[] packed = {};

  BytesVector rows = new BytesVector();

  // By row.
  private int[] keyLengths = {};
  private int[] hashes = {};
  private boolean[] marks = {};
  long[] times = {};
  long[] terms = {};
  int[] restStarts = {};

  /** By row, its group, or -1 if it was to get none. */
  int[] groups = {};

  int groupCount;

  // By group.
  long[] blocks = {};
  int[] groupHashes = {};

  /** Where each group's rows start in {@link #order}, and where the last one's end. */
  int[] firsts = {};

  int[] order = {};

  Arrivals(Shape shape) {
    this.shape = shape;
    format = shape.newFormat();
    list = shape.newList();
  }

  /** Turns to some rows, and returns whether a list could have them all. */
  boolean read(BytesVector given) {
    rows = given;
    int count = rows.size;
    reserve(count);
    shape.partition.measure(rows, keyLengths);
    byte[] data = rows.data;
    boolean fit = true;
    for (int row = 0; row < count; row++) {
      int at = rows.starts[row] + keyLengths[row];
      boolean isNull = isNullAt(data, at);
      fit &= !isNull && keyLengths[row] <= RowList.MAX_KEY_BYTES;
      hashes[row] = Cells.hashOf(data, rows.starts[row], keyLengths[row]);
      times[row] = isNull ? Long.MAX_VALUE : Varints.read(data, at);
      restStarts[row] = isNull ? at + 1 : Varints.skip(data, at);
    }
    if (shape.mark != null) {
      byte mark = shape.mark;
      for (int row = 0; row < count; row++) {
        marks[row] = data[restStarts[row]] == mark;
      }
    }
    return fit;
  }

  /** Returns how many partitions the rows have, if those of each are together. */
  int countKeys() {
    return (int)
        IntStream.range(0, rows.size)
            .filter(row -> row == 0 || hashes[row] != hashes[row - 1])
            .count();
  }

  /** Adds a row to those of a chunk with this latest time. */
  void pack(int row, long latest, StringList into) {
    int timeAt = rows.starts[row] + keyLengths[row];
    if (isNullAt(rows.data, timeAt)) {
      into.addPacked(rows, row, keyLengths[row], PackedRows.NULL_TIME, timeAt);
    } else {
      long code = PackedRows.codeOf(times[row], latest);
      into.addPacked(rows, row, keyLengths[row], code, restStarts[row]);
    }
  }

  private static boolean isNullAt(byte[] data, int at) {
    return data[at] == 0 || data[at] == -1;
  }

  /**
   * Makes groups without rows of the lists that {@link Cells#visit} finds, and returns the same.
   */
  long takeLists(Cells cells, long fromHash, int places) {
    groupCount = 0;
    return cells.visit(
        fromHash,
        places,
        cell -> {
          blocks = Scratch.atLeast(blocks, groupCount + 1);
          groupHashes = Scratch.atLeast(groupHashes, groupCount + 1);
          blocks[groupCount] = Cells.block(cell);
          groupHashes[groupCount++] = Cells.hash(cell);
        });
  }

  /** Works out the rows' {@link #terms}, and returns whether all have some. */
  boolean measure(int[] scales) {
    terms = Scratch.atLeast(terms, rows.size * shape.measures.words());
    return shape.measures.read(format, rows, all, marks, scales, terms);
  }

  private void reserve(int count) {
    if (all.length > count) {
      return;
    }
    all = Scratch.atLeast(all, count + 1);
    Arrays.setAll(all, row -> row);
    int room = all.length;
    spare = new int[room];
    keyLengths = new int[room];
    hashes = new int[room];
    marks = new boolean[room];
    times = new long[room];
    restStarts = new int[room];
    groups = new int[room];
    blocks = new long[room];
    groupHashes = new int[room];
    firsts = new int[room + 1];
    order = new int[room];
  }

  int restLength(int row) {
    return rows.starts[row] + rows.lengths[row] - restStarts[row];
  }

  /** Returns whether a row can change the results of others. */
  boolean isSeen(int row) {
    return shape.mark == null || marks[row];
  }

  /** Returns how much of a row's rest decides its place among the rows with its time. */
  int tieLength(int row) {
    if (!isSeen(row)) {
      return 1;
    }
    return shape.seesTies ? restLength(row) : 0;
  }

  /**
   * Finds each row's list, and so the groups.
   *
   * @param adds whether a partition that has no list gets one
   */
  void locate(WindowIndex index, boolean adds) {
    Cells cells = index.cells;
    groupCount = 0;
    for (int from = 0; from < rows.size; from += FETCHED_ROWS) {
      int count = Math.min(FETCHED_ROWS, rows.size - from);
      cells.reserve(adds ? count : 0);
      for (int i = 0; i < count; i++) {
        fetched[i] = cells.home(hashes[from + i]);
      }
      Prefetch.each(fetched, 0, count, Long.BYTES);
      for (int i = 0; i < count; i++) {
        long block = Cells.block(cells.seek(fetched[i], hashes[from + i]));
        fetched[i] = block == 0 ? fetched[i] : block;
      }
      Prefetch.each(fetched, 0, count, Memory.CACHE_LINE_BYTES);
      for (int row = from; row < from + count; row++) {
        groups[row] = groupOf(index, row, adds);
      }
    }
  }

  private int groupOf(WindowIndex index, int row, boolean adds) {
    Cells cells = index.cells;
    int hash = hashes[row];
    long cell = cells.seek(cells.home(hash), hash);
    long block = Cells.block(cell);
    while (block != 0 && !RowList.hasKey(block, rows.data, rows.starts[row], keyLengths[row])) {
      cell = cells.seek(cells.after(cell), hash);
      block = Cells.block(cell);
    }
    if (block == 0) {
      if (!adds) {
        return -1;
      }
      block =
          list.create(index.blocks, rows.data, rows.starts[row], keyLengths[row], restLength(row));
      cells.add(cell, hash, block);
    }
    // The cell may still have a number from earlier rows.
    int group = Cells.group(cell);
    if (Integer.compareUnsigned(group, groupCount) < 0 && blocks[group] == block) {
      return group;
    }
    Cells.setGroup(cell, groupCount);
    blocks[groupCount] = block;
    groupHashes[groupCount] = hash;
    return groupCount++;
  }

  /** Fills the {@link #order}, once all rows have a group. */
  void arrange() {
    Arrays.fill(firsts, 0, groupCount + 2, 0);
    for (int row = 0; row < rows.size; row++) {
      firsts[groups[row] + 2]++;
    }
    for (int group = 0; group < groupCount; group++) {
      firsts[group + 2] += firsts[group + 1];
    }
    for (int row = 0; row < rows.size; row++) {
      order[firsts[groups[row] + 1]++] = row;
    }
  }

  /** Fetches the ends of some groups' lists. */
  void fetchLists(int from, int to) {
    Prefetch.each(blocks, from, to, Long.BYTES);
    long sum = 0;
    for (int group = from; group < to; group++) {
      list.open(blocks[group]);
      sum += list.touch();
    }
    Prefetch.consume(sum);
  }

  /** Puts one group's rows into the window's order. */
  void sort(int group) {
    int from = firsts[group];
    int to = firsts[group + 1];
    if (to - from <= FEW_ROWS || !sortByTime(from, to)) {
      mergeSort(from, to);
      return;
    }
    for (int start = from, end = from; shape.seesTies && start < to; start = end) {
      boolean isSeen = false;
      for (; end < to && times[order[end]] == times[order[start]]; end++) {
        isSeen |= isSeen(order[end]);
      }
      if (isSeen) {
        mergeSort(start, end);
      }
    }
  }

  /** Sorts times and rows as single numbers, and returns false if they do not fit. */
  private boolean sortByTime(int from, int to) {
    int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.size);
    long base = times[order[from]];
    packed = Scratch.atLeast(packed, to - from);
    for (int i = from; i < to; i++) {
      long time = times[order[i]];
      long offset = time - base;
      if (offset << rowBits >> rowBits != offset || (offset < 0) != (time < base)) {
        return false;
      }
      packed[i - from] = offset << rowBits | order[i];
    }
    Arrays.sort(packed, 0, to - from);
    for (int i = from; i < to; i++) {
      order[i] = (int) packed[i - from] & ((1 << rowBits) - 1);
    }
    return true;
  }

  private void mergeSort(int from, int to) {
    if (to - from < 2) {
      return;
    }
    int middle = (from + to) >>> 1;
    mergeSort(from, middle);
    mergeSort(middle, to);
    if (!precedes(order[middle], order[middle - 1])) {
      return;
    }
    System.arraycopy(order, from, spare, from, middle - from);
    for (int left = from, right = middle, at = from; left < middle; at++) {
      order[at] =
          right < to && precedes(order[right], spare[left]) ? order[right++] : spare[left++];
    }
  }

  private boolean precedes(int row, int other) {
    if (times[row] != times[other]) {
      return times[row] < times[other];
    }
    int length = Math.min(tieLength(row), tieLength(other));
    int at = restStarts[row];
    int otherAt = restStarts[other];
    return Arrays.compareUnsigned(rows.data, at, at + length, rows.data, otherAt, otherAt + length)
        < 0;
  }
}
