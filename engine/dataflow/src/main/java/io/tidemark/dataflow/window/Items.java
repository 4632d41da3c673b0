package io.tidemark.dataflow.window;

import java.util.Arrays;

/** What one node of a {@link RowTree} holds, in order. */
final class Items {
  private Item[] items = new Item[RowTree.MAX_ITEMS + 1];
  private int count;

  int count() {
    return count;
  }

  Item get(int index) {
    return items[index];
  }

  boolean isLeaf() {
    return count == 0 || !(items[0] instanceof Item.Node);
  }

  void add(Item item) {
    if (count == items.length) {
      items = Arrays.copyOf(items, 2 * count);
    }
    items[count++] = item;
  }

  void insert(int index, Item item) {
    add(item);
    if (index < count - 1) {
      System.arraycopy(items, index, items, index + 1, count - 1 - index);
      items[index] = item;
    }
  }

  void remove(int from, int to) {
    System.arraycopy(items, to, items, from, count - to);
    Arrays.fill(items, count - (to - from), count, null);
    count -= to - from;
  }

  /** Removes and returns the items from one on. */
  Items cut(int from) {
    Items tail = new Items();
    for (int i = from; i < count; i++) {
      tail.add(items[i]);
    }
    remove(from, count);
    return tail;
  }

  /** Returns the item that has the row with so many before it. */
  int indexOf(long offset) {
    int index = 0;
    for (long left = offset; left >= items[index].size; index++) {
      left -= items[index].size;
    }
    return index;
  }

  long rowsBefore(int index) {
    long rows = 0;
    for (int i = 0; i < index; i++) {
      rows += items[i].size;
    }
    return rows;
  }

  long staleRows() {
    long rows = 0;
    for (int i = 0; i < count; i++) {
      rows += items[i].stale;
    }
    return rows;
  }

  int firstStale() {
    int index = 0;
    while (items[index].stale == 0) {
      index++;
    }
    return index;
  }

  void markAllStale() {
    for (int i = 0; i < count; i++) {
      items[i].stale = items[i].size;
    }
  }

  /** Returns the bytes of a leaf's rows. */
  long rowBytes() {
    long bytes = 0;
    for (int i = 0; i < count; i++) {
      bytes += items[i] instanceof Item.Row row ? row.key.length + row.shown.length : 0;
    }
    return bytes;
  }

  /**
   * Returns the first row of a leaf that is not before a prefix, or the child that leads there.
   *
   * @param inclusive whether the keys that start with the prefix count as before it
   */
  int search(byte[] prefix, boolean inclusive) {
    int first = isLeaf() ? 0 : 1;
    int low = first;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = items[middle].compareWith(prefix);
      if (order < 0 || (order == 0 && inclusive)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - first;
  }
}
