package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.BytesVector;
import java.util.Arrays;

/** Changes the lists of an index, a group of {@link Arrivals} at a time. It belongs to one lane. */
final class Indexer {
  static final int FETCHED_GROUPS = 64;

  /** Finding a lost row among those with its time is given up beyond so many looks for each. */
  private static final int MAX_LOOKS_PER_ROW = 1024;

  private final Shape shape;
  private final Arrivals arrivals;
  private final Results results;
  private final RowList list;

  /** For each row of the group, the row of the list that it goes before. */
  private int[] places = {};

  // The rows of the list that the group may change, and their findings before.
  private int[] changed = {};
  private long[] before = {};
  private int changedCount;

  /** How many slots have been looked at or moved. The caller may reset it. */
  long workedSlots;

  Indexer(Shape shape, Arrivals arrivals, Results results) {
    this.shape = shape;
    this.arrivals = arrivals;
    this.results = results;
    list = shape.newList();
  }

  /**
   * Adds a group, and gives the results that it changes. Returns false, and adds nothing, if its
   * list would be too long, or the revised results would take more than so many bytes.
   */
  boolean add(WindowIndex index, int group, long maxRevisedBytes) {
    if (!shape.reach.looksAhead() && append(index, group)) {
      results.reset();
      results.add(list, list.end - 1);
      return true;
    }
    if (!prepare(index, group) || !findChanged(group, maxRevisedBytes)) {
      return false;
    }
    int width = results.width;
    if (changedCount > 0) {
      before = Scratch.atLeast(before, changedCount * width);
      results.reset();
      for (int i = 0; i < changedCount; i++) {
        results.find(list, changed[i], before, i * width);
      }
    }
    int count = merge(group);
    results.reset();
    int next = 0;
    for (int added = 0; added <= count; added++) {
      int place = added < count ? places[added] : Integer.MAX_VALUE;
      for (; next < changedCount && changed[next] < place; next++) {
        results.revise(list, changed[next] + added, before, next * width);
      }
      if (added < count) {
        results.add(list, place + added);
      }
    }
    workedSlots += 4L * changedCount;
    return true;
  }

  /** Adds rows whose results have been given, and returns whether the index could take them all. */
  boolean restore(WindowIndex index, BytesVector rows) {
    if (!arrivals.read(rows) || !arrivals.measure(index.scales)) {
      return false;
    }
    arrivals.locate(index, true);
    arrivals.arrange();
    for (int group = 0; group < arrivals.groupCount; group++) {
      fetch(group);
      if (append(index, group)) {
        continue;
      }
      if (!prepare(index, group)) {
        return false;
      }
      merge(group);
    }
    return true;
  }

  /** Fetches the lists of the next groups, if it is time to. */
  void fetch(int group) {
    if (group % FETCHED_GROUPS == 0) {
      arrivals.fetchLists(group, Math.min(arrivals.groupCount, group + FETCHED_GROUPS));
    }
  }

  /** Adds a group if it is one row that comes after all others, as most do, and says so. */
  private boolean append(WindowIndex index, int group) {
    int from = arrivals.firsts[group];
    if (arrivals.firsts[group + 1] != from + 1) {
      return false;
    }
    int row = arrivals.order[from];
    long time = arrivals.times[row];
    int restLength = arrivals.restLength(row);
    int restBytes = RowList.roomFor(restLength);
    list.open(arrivals.blocks[group]);
    if ((list.end > list.head && list.time(list.end - 1) >= time)
        || (!list.hasRoom(1, restBytes) && !makeRoom(index, group, 1, restBytes))) {
      return false;
    }
    int place = list.end++;
    list.write(place, time, arrivals.rows.data, arrivals.restStarts[row], restLength);
    if (shape.measures.words() > 0) {
      shape.measures.write(list, place, arrivals.terms, row);
      shape.measures.sumUp(list, place);
    }
    list.close();
    return true;
  }

  /** Opens a group's list, makes room in it, and finds the {@link #places}. */
  private boolean prepare(WindowIndex index, int group) {
    int from = arrivals.firsts[group];
    int count = arrivals.firsts[group + 1] - from;
    long restBytes = 0;
    for (int i = from; i < from + count; i++) {
      restBytes += RowList.roomFor(arrivals.restLength(arrivals.order[i]));
    }
    list.open(arrivals.blocks[group]);
    if (!list.hasRoom(count, restBytes) && !makeRoom(index, group, count, restBytes)) {
      return false;
    }
    if (count > 1) {
      arrivals.sort(group);
    }
    places = Scratch.atLeast(places, count);
    for (int i = 0; i < count; i++) {
      places[i] = placeOf(arrivals.order[from + i], i == 0 ? list.end : places[i - 1]);
    }
    return true;
  }

  private boolean makeRoom(WindowIndex index, int group, int rows, long restBytes) {
    shape.reach.trim(list, index.keptMicros());
    return move(index, group, rows, restBytes);
  }

  private boolean move(WindowIndex index, int group, int moreRows, long moreRestBytes) {
    long old = list.block;
    boolean fits = list.move(index.blocks, moreRows, moreRestBytes);
    if (fits) {
      shape.measures.rank(list, 0);
      fits = shape.measures.rebase(list);
    }
    if (list.block != old) {
      index.cells.replace(arrivals.groupHashes[group], old, list.block);
      arrivals.blocks[group] = list.block;
    }
    list.close();
    return fits;
  }

  private int placeOf(int row, int likely) {
    long time = arrivals.times[row];
    if (list.end == list.head || list.time(list.end - 1) < time) {
      return list.end;
    }
    int last = list.after(time, likely);
    int length = arrivals.tieLength(row);
    if (length == 0 || last == list.head || !goesBefore(row, length, last - 1)) {
      return last;
    }
    int first = list.seek(RowList.TIME, time, last - 1);
    for (last--; first < last; ) {
      int middle = (first + last) >>> 1;
      if (goesBefore(row, length, middle)) {
        last = middle;
      } else {
        first = middle + 1;
      }
    }
    return last;
  }

  /** Returns whether a row has the time of one in the list, and sorts before it. */
  private boolean goesBefore(int row, int length, int listed) {
    return list.time(listed) == arrivals.times[row]
        && list.compareRest(listed, arrivals.rows.data, arrivals.restStarts[row], length) > 0;
  }

  private boolean findChanged(int group, long maxBytes) {
    int from = arrivals.firsts[group];
    long bytes = 0;
    changedCount = 0;
    boolean isLatest =
        list.head == list.end || list.time(list.end - 1) < arrivals.times[arrivals.order[from]];
    if (isLatest && !shape.reach.looksAhead()) {
      return true;
    }
    for (int i = from, done = list.head; i < arrivals.firsts[group + 1] && done < list.end; i++) {
      int row = arrivals.order[i];
      if (!arrivals.isSeen(row)) {
        continue;
      }
      long time = arrivals.times[row];
      int first = Math.max(done, shape.reach.firstChanged(list, places[i - from], time));
      done = first == list.end ? first : shape.reach.endOfChanged(list, places[i - from], time);
      for (int each = first; each < done; each++) {
        bytes +=
            2L * (list.bytesOf(each) + TurnBudget.ROW_OVERHEAD_BYTES + arrivals.restLength(row));
        if (bytes > maxBytes) {
          return false;
        }
        changed = Scratch.atLeast(changed, changedCount + 1);
        changed[changedCount++] = each;
      }
      done = Math.max(done, first);
    }
    return true;
  }

  /** Puts a group's rows at their places, and returns how many they are. */
  private int merge(int group) {
    int from = arrivals.firsts[group];
    int count = arrivals.firsts[group + 1] - from;
    shape.measures.takeApart(list, places[0]);
    workedSlots += list.end - places[0];
    int unmoved = list.end;
    for (int i = count - 1; i >= 0; i--) {
      if (places[i] < unmoved) {
        list.shift(places[i], unmoved, places[i] + i + 1);
        unmoved = places[i];
      }
    }
    // The rests are written in order, since they are mostly read so.
    for (int i = 0; i < count; i++) {
      int row = arrivals.order[from + i];
      list.write(
          places[i] + i,
          arrivals.times[row],
          arrivals.rows.data,
          arrivals.restStarts[row],
          arrivals.restLength(row));
      shape.measures.write(list, places[i] + i, arrivals.terms, row);
    }
    list.end += count;
    shape.measures.sumUp(list, places[0]);
    list.close();
    return count;
  }

  /** Removes the rows of a lost epoch. If it returns false, the index is of no further use. */
  boolean remove(WindowIndex index, BytesVector rows) {
    var _ = arrivals.read(rows);
    arrivals.locate(index, false);
    if (Arrays.stream(arrivals.groups, 0, rows.size).anyMatch(group -> group < 0)) {
      return false;
    }
    arrivals.arrange();
    long looks = (long) MAX_LOOKS_PER_ROW * rows.size;
    for (int group = 0; group < arrivals.groupCount; group++) {
      fetch(group);
      list.open(arrivals.blocks[group]);
      int first = list.end;
      int found = list.end;
      for (int i = arrivals.firsts[group + 1] - 1; i >= arrivals.firsts[group]; i--) {
        int row = arrivals.order[i];
        found = list.after(arrivals.times[row], found);
        do {
          found--;
          if (found < list.head || list.time(found) != arrivals.times[row] || --looks < 0) {
            return false;
          }
        } while (!isCopyOf(row, found));
        list.set(found, RowList.PLACE, 0);
        first = Math.min(first, found);
      }
      closeGaps(first);
      dropIfEmpty(index, group);
    }
    return true;
  }

  private boolean isCopyOf(int row, int listed) {
    return list.place(listed) != 0
        && list.compareRest(
                listed, arrivals.rows.data, arrivals.restStarts[row], arrivals.restLength(row))
            == 0;
  }

  private void closeGaps(int first) {
    shape.measures.takeApart(list, first);
    int end = first;
    for (int row = first; row < list.end; row++) {
      if (list.place(row) != 0) {
        list.shift(row, row + 1, end++);
      }
    }
    list.end = end;
    shape.measures.sumUp(list, first);
    list.close();
  }

  /** Frees a group's list if it has no rows and no carry, and returns whether it did. */
  boolean dropIfEmpty(WindowIndex index, int group) {
    list.open(arrivals.blocks[group]);
    if (list.head < list.end || shape.measures.hasCarry(list)) {
      return false;
    }
    index.cells.remove(arrivals.groupHashes[group], list.block);
    index.blocks.free(list.block, RowList.sizeOf(list.block));
    return true;
  }

  /** Drops the useless rows of a group's list, and returns whether the list is left. */
  boolean trim(WindowIndex index, int group) {
    list.open(arrivals.blocks[group]);
    shape.reach.trim(list, index.keptMicros());
    list.close();
    if (dropIfEmpty(index, group)) {
      return false;
    }
    if (list.head > 2 * (list.end - list.head) + 2) {
      var _ = move(index, group, 0, 0);
    }
    return true;
  }
}
