package io.tidemark.dataflow.topn;

import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The first rows of one partition, in order and without the partition's key. It has every row that
 * sorts at or before its last, and all rows unless it is cut.
 *
 * <p>A stored list is its number of spare places, doubled and plus one if it is cut, and then its
 * rows as {@link WeightedStrings}, the last first.
 */
final class LeaderList {
  /** A row, as a slice of an array that outlasts the entry. */
  record Entry(byte[] data, int start, int length, long count) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return compareTo(other.data, other.start, other.length);
    }

    int compareTo(byte[] row, int from, int rowLength) {
      return Arrays.compareUnsigned(data, start, start + length, row, from, from + rowLength);
    }
  }

  final List<Entry> entries = new ArrayList<>();
  int spare;
  boolean cut;
  private Entry bound = new Entry(new byte[0], 0, 0, 0);

  /** Starts on a stored list, of which it reads just enough for {@link #offer}. */
  void open(BytesVector lists, int list) {
    entries.clear();
    long header = lists.isNull(list) ? 0 : Varints.read(lists.data, lists.starts[list]);
    spare = (int) (header >> 1);
    cut = (header & 1) != 0;
    if (cut) {
      int lengthAt = Varints.skip(lists.data, Varints.skip(lists.data, lists.starts[list]));
      bound =
          new Entry(
              lists.data,
              Varints.skip(lists.data, lengthAt),
              (int) Varints.read(lists.data, lengthAt),
              1);
    }
  }

  /** Returns the rows of a stored list in order. */
  static List<Entry> read(BytesVector lists, int list) {
    List<Entry> stored = new ArrayList<>();
    if (!lists.isNull(list)) {
      WeightedStrings.forEach(
          lists.data,
          Varints.skip(lists.data, lists.starts[list]),
          lists.starts[list] + lists.lengths[list],
          (start, length, count) -> stored.add(new Entry(lists.data, start, length, count)));
    }
    return stored.reversed();
  }

  /** Adds a change, unless its row lies after the last one of a list that is cut. */
  void offer(byte[] data, int start, int length, long weight) {
    if (admits(data, start, length)) {
      entries.add(new Entry(data, start, length, weight));
    }
  }

  boolean admits(byte[] data, int start, int length) {
    return !cut || bound.compareTo(data, start, length) >= 0;
  }

  /**
   * Sorts the entries and adds up those of equal rows. Returns the number of copies.
   *
   * @param forgetful whether a row may be retracted that the list has never had
   */
  long settle(TableId table, boolean forgetful) {
    entries.sort(null);
    long total = 0;
    int kept = 0;
    for (int next = 0; next < entries.size(); ) {
      Entry entry = entries.get(next++);
      for (; next < entries.size() && entry.compareTo(entries.get(next)) == 0; next++) {
        long count = Math.addExact(entry.count, entries.get(next).count);
        entry = new Entry(entry.data, entry.start, entry.length, count);
      }
      if ((forgetful ? entry.count : Counts.sum(0, entry.count, table)) > 0) {
        entries.set(kept++, entry);
        total = Math.addExact(total, entry.count);
      }
    }
    entries.subList(kept, entries.size()).clear();
    return total;
  }

  /** Cuts a settled list after the row in this place, if it has one. */
  void cutAfter(long place) {
    long total = 0;
    for (int i = 0; i < entries.size(); i++) {
      total = Math.addExact(total, entries.get(i).count);
      if (total >= place) {
        entries.subList(i + 1, entries.size()).clear();
        cut = true;
        bound = entries.getLast();
        return;
      }
    }
  }

  void appendTo(BytesVector lists) {
    if (entries.isEmpty()) {
      lists.addNull();
      return;
    }
    int room = Varints.MAX_BYTES;
    for (Entry entry : entries) {
      room += WeightedStrings.OVERHEAD + entry.length;
    }
    lists.reserveBytes(room);
    int at = Varints.write(lists.data, lists.used, 2L * spare + (cut ? 1 : 0));
    for (Entry entry : entries.reversed()) {
      at =
          WeightedStrings.write(lists.data, at, entry.data, entry.start, entry.length, entry.count);
    }
    lists.addWritten(at - lists.used);
  }
}
