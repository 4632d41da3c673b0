package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The first rows of one partition, in order and without the partition's key. It has every row that
 * sorts at or before its last, and all rows unless it is cut.
 *
 * <p>A stored list is its number of spare places, doubled and plus one if it is cut, and then its
 * rows as {@link WeightedStrings}, the last first.
 */
final class LeaderList {
  record Entry(byte[] row, long count) {}

  private static final Comparator<Entry> ORDER = (a, b) -> Arrays.compareUnsigned(a.row, b.row);

  final List<Entry> entries = new ArrayList<>();
  int spare;
  boolean cut;
  private byte[] bound = {};
  private int boundStart;
  private int boundEnd;

  /** Starts on a stored list, of which it reads just enough for {@link #offer}. */
  void open(BytesVector lists, int list) {
    entries.clear();
    long header = lists.isNull(list) ? 0 : Varints.read(lists.data, lists.starts[list]);
    spare = (int) (header >> 1);
    cut = (header & 1) != 0;
    if (cut) {
      bound = lists.data;
      int lengthAt = Varints.skip(bound, Varints.skip(bound, lists.starts[list]));
      boundStart = Varints.skip(bound, lengthAt);
      boundEnd = boundStart + (int) Varints.read(bound, lengthAt);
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
          (start, length, count) ->
              stored.add(new Entry(Arrays.copyOfRange(lists.data, start, start + length), count)));
    }
    return stored.reversed();
  }

  /** Adds a change, unless its row lies after the last one of a list that is cut. */
  void offer(byte[] data, int start, int end, long weight) {
    if (weight != 0
        && (!cut || Arrays.compareUnsigned(data, start, end, bound, boundStart, boundEnd) <= 0)) {
      entries.add(new Entry(Arrays.copyOfRange(data, start, end), weight));
    }
  }

  /** Sorts the entries and adds up those of equal rows. Returns the number of copies. */
  long settle(TableId table) {
    entries.sort(ORDER);
    long total = 0;
    int kept = 0;
    for (int next = 0; next < entries.size(); ) {
      Entry entry = entries.get(next++);
      for (; next < entries.size() && ORDER.compare(entry, entries.get(next)) == 0; next++) {
        entry = new Entry(entry.row, entry.count + entries.get(next).count);
      }
      if (Counts.sum(0, entry.count, table) > 0) {
        entries.set(kept++, entry);
        total += entry.count;
      }
    }
    entries.subList(kept, entries.size()).clear();
    return total;
  }

  /** Cuts a settled list after the row in this place, if it has one. */
  void cutAfter(long place) {
    long total = 0;
    for (int i = 0; i < entries.size(); i++) {
      total += entries.get(i).count;
      if (total >= place) {
        entries.subList(i + 1, entries.size()).clear();
        cut = true;
        bound = entries.getLast().row;
        boundStart = 0;
        boundEnd = bound.length;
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
      room += WeightedStrings.OVERHEAD + entry.row.length;
    }
    lists.reserveBytes(room);
    int at = Varints.write(lists.data, lists.used, 2L * spare + (cut ? 1 : 0));
    for (Entry entry : entries.reversed()) {
      at = WeightedStrings.write(lists.data, at, entry.row, 0, entry.row.length, entry.count);
    }
    lists.addWritten(at - lists.used);
  }
}
