package io.tidemark.storage.runs;

import static java.util.Objects.requireNonNullElseGet;

import com.google.common.primitives.Ints;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardReader.Stride;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the short rows of tables in runs, by adding up their entries. It belongs to one thread. */
final class TreeReader {
  /** A page of an index is read from each shard of a band in turn. This lets two indexes do so. */
  private static final int KEPT_PATHS = 32;

  /** Hashes of the readers and tables that came last, and a path for each that came again. */
  private final int[] recent = new int[KEPT_PATHS];

  private final @Nullable TreePath[] kept = new TreePath[KEPT_PATHS];
  private int oldest;
  private final TreePath firstPath = new TreePath(false);
  private TreePath path = firstPath;
  private final TreePath otherPath = new TreePath(true);
  private final List<PageCursor> cursors = new ArrayList<>();

  /** The cursors that stand at the next row. */
  private PageCursor[] leading = new PageCursor[8];

  private int leadingCount;

  /** Appends each key's count, or NULL. Keys in order share their pages. */
  void get(ShardReader shard, TableId table, BytesVector keys, BytesVector counts) {
    begin(shard, table);
    try {
      for (int row = 0; row < keys.size; row++) {
        byte[] key = keys.bytes(row);
        open(path.descend(new KeyRange(key, after(key)), false), false);
        Counts.append(counts, cursors.isEmpty() ? 0 : checked(table, findNext(false)));
      }
    } finally {
      path.end();
    }
  }

  /** Appends up to so many rows from one end of a range, and returns how many. */
  int scan(
      ShardReader shard,
      TableId table,
      KeyRange range,
      boolean backward,
      int limit,
      BytesVector keys,
      BytesVector counts) {
    begin(shard, table);
    try {
      int found = 0;
      for (KeyRange rest = range; found < limit && !isEmpty(rest); ) {
        KeyRange part = path.descend(rest, backward);
        for (open(part, backward); !cursors.isEmpty(); advance()) {
          long count = checked(table, findNext(backward));
          if (count != 0) {
            addRow(keys);
            Counts.append(counts, count);
            if (++found == limit) {
              return found;
            }
          }
        }
        rest = backward ? new KeyRange(rest.from(), part.from()) : restAfter(part, rest);
      }
      return found;
    } finally {
      path.end();
    }
  }

  /**
   * Appends the keys in a range whose counts differ between two epochs. It looks at up to so many,
   * and at none in the nodes and pages that both epochs have.
   */
  Stride listChanged(
      ShardReader one,
      ShardReader other,
      TableId table,
      KeyRange range,
      int limit,
      BytesVector keys) {
    begin(one, table);
    otherPath.begin(other, table);
    try {
      int visited = 0;
      for (KeyRange rest = range; !isEmpty(rest); ) {
        KeyRange part = descendTogether(rest);
        cursors.clear();
        path.addCursors(part, false, otherPath, cursors);
        otherPath.addCursors(part, false, path, cursors);
        for (; !cursors.isEmpty(); advance()) {
          if (findNext(false) != 0) {
            addRow(keys);
          }
          if (++visited == limit) {
            BytesVector last = new BytesVector();
            addRow(last);
            return new Stride(last.bytes(0), visited);
          }
        }
        rest = restAfter(part, rest);
      }
      return new Stride(null, visited);
    } finally {
      path.end();
      otherPath.end();
    }
  }

  /**
   * Chooses the path that has read this table of this shard. First reads all share one, so that a
   * round of very many shards stays in the CPU's cache. A path checks what it holds, so equal
   * hashes only cost time.
   */
  private void begin(ShardReader shard, TableId table) {
    int hash = 31 * System.identityHashCode(shard) + table.hashCode();
    int slot = Ints.indexOf(recent, hash);
    if (slot < 0) {
      recent[oldest] = hash;
      oldest = (oldest + 1) % KEPT_PATHS;
      path = firstPath;
    } else {
      path = requireNonNullElseGet(kept[slot], () -> new TreePath(false));
      kept[slot] = path;
    }
    path.begin(shard, table);
  }

  /** Takes both paths down until they would enter the same node, and returns what both cover. */
  private KeyRange descendTogether(KeyRange range) {
    path.startAtRoot(range);
    otherPath.startAtRoot(range);
    while (true) {
      int height = Math.max(path.heightAboveNodes(), otherPath.heightAboveNodes());
      boolean mine = height > 0 && path.heightAboveNodes() == height;
      boolean theirs = height > 0 && otherPath.heightAboveNodes() == height;
      if ((mine ? path.choose(false) : 0) == (theirs ? otherPath.choose(false) : 0)) {
        byte[] end = path.covered().to();
        byte[] otherEnd = otherPath.covered().to();
        boolean endsFirst =
            otherEnd == null || (end != null && Arrays.compareUnsigned(end, otherEnd) < 0);
        return (endsFirst ? path : otherPath).covered();
      }
      if (mine) {
        path.enterChosen();
      }
      if (theirs) {
        otherPath.enterChosen();
      }
    }
  }

  private void open(KeyRange part, boolean backward) {
    cursors.clear();
    path.addCursors(part, backward, null, cursors);
  }

  /** Finds the cursors that stand at the next row, and returns the sum of their weights. */
  private long findNext(boolean backward) {
    if (leading.length < cursors.size()) {
      leading = new PageCursor[2 * cursors.size()];
    }
    PageCursor first = cursors.getFirst();
    leading[0] = first;
    int count = 1;
    for (int i = 1; i < cursors.size(); i++) {
      PageCursor cursor = cursors.get(i);
      int order = Entry.compare(cursor.data, cursor.at, first.data, first.at);
      if (order == 0) {
        leading[count++] = cursor;
      } else if ((order < 0) != backward) {
        first = cursor;
        leading[0] = first;
        count = 1;
      }
    }
    leadingCount = count;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long weight = Entry.weight(leading[i].data, leading[i].at);
      sum += leading[i].isOther ? -weight : weight;
    }
    return sum;
  }

  private void addRow(BytesVector keys) {
    PageCursor cursor = leading[0];
    keys.add(cursor.data, cursor.at + Entry.HEADER_BYTES, Entry.rowLength(cursor.data, cursor.at));
  }

  private void advance() {
    for (int i = 0; i < leadingCount; i++) {
      PageCursor cursor = leading[i];
      if (!cursor.nextEntry() && !(cursor.isOther ? otherPath : path).turnPage(cursor)) {
        cursors.remove(cursor);
      }
    }
  }

  private static long checked(TableId table, long count) {
    if (count < 0) {
      throw SortedRuns.takenBackTooOften(table, count);
    }
    return count;
  }

  /** Returns the least key that comes after one. */
  static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private static KeyRange restAfter(KeyRange part, KeyRange range) {
    byte[] end = part.to();
    return end == null
        ? new KeyRange(Listing.NO_FENCE, Listing.NO_FENCE)
        : new KeyRange(end, range.to());
  }

  private static boolean isEmpty(KeyRange range) {
    return range.to() != null && Arrays.compareUnsigned(range.from(), range.to()) >= 0;
  }
}
