package io.tidemark.dataflow.window;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The sorted rows of one partition at a time, as a B+ tree whose nodes are read when needed. A node
 * knows each child's size, summaries and number of stale rows. So it takes a logarithm to find a
 * position, to sum up a range of positions, and to mark a range as stale.
 *
 * <p>Ranges leave out their end, and may reach beyond the partition.
 */
final class RowTree {
  static final int MAX_ITEMS = 16;

  /** A leaf with several rows is split beyond this, since each change writes all of it. */
  private static final int MAX_LEAF_BYTES = 2 << 10;

  private static final byte[] LEAST_KEY = {};

  final RowColumns columns;
  private final NodeTable store;
  private @Nullable ShardWriter state;
  private byte[] partition = {};
  private Item.Node root = new Item.Node(LEAST_KEY, NodeTable.ROOT);
  private long lastId;
  private long finalRows;

  /** The watermark at which the partition has asked for a visit. */
  private long due;

  private long heldBytes;
  private long version;

  // The leaf that was found last, since most questions are about a row and its neighbours.
  private List<Item> leaf = List.of();
  private long leafStart;
  private long leafVersion;

  RowTree(NodeTable store, RowColumns columns) {
    this.store = store;
    this.columns = columns;
  }

  /** Has all nodes summed up in one more way, and returns the number for {@link #summary}. */
  int measureBy(Measure measure) {
    return store.add(measure);
  }

  /** Turns to a partition, given its stored root, which is NULL if it has no rows. */
  void open(byte[] partitionKey, BytesVector roots, int row, ShardWriter shard) {
    state = shard;
    partition = partitionKey;
    columns.enter(partitionKey);
    root = new Item.Node(LEAST_KEY, NodeTable.ROOT);
    NodeReader stored = roots.isNull(row) ? null : new NodeReader(roots, row);
    lastId = stored == null ? NodeTable.ROOT : stored.number();
    finalRows = stored == null ? 0 : stored.number();
    due = stored != null && stored.flag() ? stored.number() : Sweeper.NEVER;
    root.hold(stored == null ? new ArrayList<>() : store.itemsOf(stored));
    heldBytes = 0;
    version++;
  }

  /** Hands the changes to the store, which must be flushed before the partition is opened again. */
  void close() {
    store.save(partition, root, this::writeHeader);
    if (store.unflushedBytes() > ShardWriter.PAGE_BYTES) {
      store.flush(requireNonNull(state));
    }
  }

  private void writeHeader(NodeWriter out) {
    out.number(lastId);
    out.number(finalRows);
    out.flag(due != Sweeper.NEVER);
    if (due != Sweeper.NEVER) {
      out.number(due);
    }
  }

  /** Counts bytes that a row has gained, and lets go of the nodes once they take much memory. */
  void trim(int gainedBytes) {
    heldBytes += gainedBytes + TurnBudget.ROW_OVERHEAD_BYTES;
    if (heldBytes > ShardWriter.PAGE_BYTES) {
      close();
      store.flush(requireNonNull(state));
      for (Item item : read(root)) {
        if (item instanceof Item.Node child) {
          child.items = null;
        }
      }
      heldBytes = 0;
      leaf = List.of();
    }
  }

  long size() {
    return root.size;
  }

  /** Returns how many of the first rows have results that can no longer change. */
  long finalRows() {
    return finalRows;
  }

  /** Raises the number of final rows, and returns it. */
  long finishBefore(long position) {
    finalRows = Math.max(finalRows, position);
    return finalRows;
  }

  long due() {
    return due;
  }

  void setDue(long micros) {
    root.changed |= micros != due;
    due = micros;
  }

  long staleRows() {
    return root.stale;
  }

  /** Returns a number that changes whenever positions do. */
  long version() {
    return version;
  }

  private List<Item> read(Item.Node node) {
    if (node.items == null) {
      heldBytes += store.load(partition, node, requireNonNull(state));
    }
    return requireNonNull(node.items);
  }

  /** Returns a node's items for a change. All nodes above it must be changing too. */
  private List<Item> edit(Item.Node node) {
    List<Item> items = read(node);
    if (node.stale == node.size) {
      for (Item item : items) {
        item.stale = item.size;
      }
    }
    node.changed = true;
    return items;
  }

  Item.Row rowAt(long position) {
    return (Item.Row) itemAt(position);
  }

  private Item itemAt(long position) {
    if (leafVersion == version && position >= leafStart && position < leafStart + leaf.size()) {
      return leaf.get((int) (position - leafStart));
    }
    Item item = root;
    for (long left = position; item instanceof Item.Node node; ) {
      List<Item> items = read(node);
      if (items.size() == node.size && isLeaf(items)) {
        leaf = items;
        leafStart = position - left;
        leafVersion = version;
        return items.get((int) left);
      }
      int index = 0;
      for (; left >= items.get(index).size; index++) {
        left -= items.get(index).size;
      }
      item = items.get(index);
    }
    return item;
  }

  /** Returns a vector with one value, which lasts until another row is asked for. */
  Vector valueAt(long position, int column) {
    return columns.column(rowAt(position), column);
  }

  long peerStart(long position) {
    byte[] peers = columns.peerKey(rowAt(position));
    return hasPrefix(position - 1, peers) ? countBefore(peers, false) : position;
  }

  long peerEnd(long position) {
    byte[] peers = columns.peerKey(rowAt(position));
    return hasPrefix(position + 1, peers) ? countBefore(peers, true) : position + 1;
  }

  private boolean hasPrefix(long position, byte[] prefix) {
    return position >= 0 && position < size() && compare(itemAt(position).key, prefix) == 0;
  }

  private static int compare(byte[] key, byte[] prefix) {
    return Arrays.compareUnsigned(
        key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length);
  }

  /** Counts the rows whose keys sort before a prefix, and perhaps those that start with it. */
  long countBefore(byte[] prefix, boolean inclusive) {
    long count = 0;
    for (List<Item> items = read(root); ; ) {
      int index = search(items, prefix, inclusive);
      count += sizeOf(items, index);
      if (isLeaf(items)) {
        return count;
      }
      items = read((Item.Node) items.get(index));
    }
  }

  /** Returns the first row of a leaf that is not before a prefix, or the child that leads there. */
  private static int search(List<Item> items, byte[] prefix, boolean inclusive) {
    int first = isLeaf(items) ? 0 : 1;
    int low = first;
    for (int high = items.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = compare(items.get(middle).key, prefix);
      if (order < 0 || (order == 0 && inclusive)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - first;
  }

  private static boolean isLeaf(List<Item> items) {
    return items.isEmpty() || !(items.getFirst() instanceof Item.Node);
  }

  /** Returns the item that has the row with so many before it. */
  private static int indexOf(List<Item> items, long offset) {
    int index = 0;
    for (long left = offset; left >= items.get(index).size; index++) {
      left -= items.get(index).size;
    }
    return index;
  }

  private static long sizeOf(List<Item> items, int count) {
    long size = 0;
    for (int i = 0; i < count; i++) {
      size += items.get(i).size;
    }
    return size;
  }

  /** Returns a measure's summary of a range, or null if that has no rows. */
  @Nullable Summary summary(int measure, long from, long to) {
    return from < to ? summary(root, measure, from, to) : null;
  }

  private @Nullable Summary summary(Item.Node node, int measure, long from, long to) {
    Summary all = null;
    long start = 0;
    for (Item item : read(node)) {
      long end = start + item.size;
      if (start >= to) {
        break;
      } else if (from <= start && end <= to) {
        all = Summary.join(all, store.summariesOf(item)[measure]);
      } else if (from < end && start < to) {
        all = Summary.join(all, summary((Item.Node) item, measure, from - start, to - start));
      }
      start = end;
    }
    return all;
  }

  /** Marks the rows of a range that are not final. */
  void markStale(long from, long to) {
    long first = Math.max(from, finalRows);
    if (!isStale(first, to)) {
      markStale(root, first, to);
    }
  }

  private void markStale(Item.Node node, long from, long to) {
    long start = 0;
    long stale = 0;
    for (Item item : edit(node)) {
      long end = start + item.size;
      if (from <= start && end <= to) {
        item.stale = item.size;
      } else if (from < end && start < to && item.stale < item.size) {
        markStale((Item.Node) item, from - start, to - start);
      }
      stale += item.stale;
      start = end;
    }
    node.stale = stale;
  }

  /** Returns whether all rows of a range are stale. */
  boolean isStale(long from, long to) {
    return from >= Math.min(to, size()) || isStale(root, from, to);
  }

  private boolean isStale(Item item, long from, long to) {
    if (item.stale == item.size || to <= 0 || from >= item.size) {
      return true;
    }
    if (item.stale < Math.min(to, item.size) - Math.max(from, 0)) {
      return false;
    }
    long start = 0;
    for (Item part : read((Item.Node) item)) {
      if (!isStale(part, from - start, to - start)) {
        return false;
      }
      start += part.size;
    }
    return true;
  }

  /** Returns the position of the first stale row, whose results the caller must then set. */
  long takeStale() {
    long position = 0;
    Item item = root;
    while (item instanceof Item.Node node) {
      List<Item> items = edit(node);
      node.stale--;
      int index = 0;
      for (; items.get(index).stale == 0; index++) {
        position += items.get(index).size;
      }
      item = items.get(index);
    }
    item.stale = 0;
    return position;
  }

  /** Adds a stale row after its copies, and returns its position. */
  long insert(byte[] key) {
    version++;
    long position = insert(root, new Item.Row(key, Item.Row.NOT_SHOWN, 1), 0);
    requireOpen(position);
    splitAbove(position);
    return position;
  }

  private long insert(Item.Node node, Item.Row row, long nodeStart) {
    List<Item> items = edit(node);
    node.size++;
    node.stale++;
    node.summaries = null;
    int index = search(items, row.key, true);
    long start = nodeStart + sizeOf(items, index);
    if (isLeaf(items)) {
      items.add(index, row);
      return start;
    }
    return insert((Item.Node) items.get(index), row, start);
  }

  /** Hears that a row has got results of so many bytes. */
  void widened(long position, int resultBytes) {
    if (resultBytes > MAX_LEAF_BYTES / MAX_ITEMS) {
      splitAbove(position);
    }
  }

  /** Splits the nodes that hold a row, where they are too full. */
  private void splitAbove(long position) {
    splitBelow(root, position, position);
    if (isOverfull(root)) {
      List<Item> halves = new ArrayList<>(List.of(newNode(LEAST_KEY, read(root))));
      split(halves, 0, position);
      root.hold(halves);
    }
  }

  private void splitBelow(Item.Node node, long offset, long position) {
    List<Item> items = edit(node);
    int index = indexOf(items, offset);
    if (items.get(index) instanceof Item.Node child) {
      splitBelow(child, offset - sizeOf(items, index), position);
      if (isOverfull(child)) {
        split(items, index, position);
      }
    }
  }

  private boolean isOverfull(Item.Node node) {
    List<Item> items = read(node);
    long bytes = 0;
    for (Item item : items) {
      bytes += item instanceof Item.Row row ? row.key.length + row.shown.length : 0;
    }
    return items.size() > (bytes > MAX_LEAF_BYTES ? 1 : MAX_ITEMS);
  }

  /**
   * Splits in the middle, unless the new row is the last, so that rows in order fill their nodes.
   */
  private void split(List<Item> siblings, int index, long newPosition) {
    Item.Node node = (Item.Node) siblings.get(index);
    List<Item> items = edit(node);
    int kept = newPosition == size() - 1 ? items.size() - 1 : items.size() / 2;
    byte[] key = items.get(kept).key;
    int common = isLeaf(items) ? Arrays.mismatch(items.get(kept - 1).key, key) : -1;
    siblings.add(
        index + 1,
        newNode(
            common < 0 ? key : Arrays.copyOf(key, common + 1),
            new ArrayList<>(items.subList(kept, items.size()))));
    items.subList(kept, items.size()).clear();
    node.hold(items);
  }

  private Item.Node newNode(byte[] key, List<Item> items) {
    Item.Node node = new Item.Node(key, ++lastId);
    node.hold(items);
    node.changed = true;
    return node;
  }

  /** Returns the position of a row's last copy. */
  long positionOf(byte[] key) {
    long position = countBefore(key, true) - 1;
    if (position < 0 || !Arrays.equals(rowAt(position).key, key)) {
      throw new InvariantViolation("a window is to lose a row that it does not have");
    }
    requireOpen(position);
    return position;
  }

  private void requireOpen(long position) {
    if (position < finalRows) {
      throw new InvariantViolation("a window got a change from before its watermark");
    }
  }

  /** Returns the position after the freed rows that start at a position, if any do. */
  long endOfFreed(long from) {
    return from < size() && itemAt(from) instanceof Item.Freed freed ? from + freed.size : from;
  }

  /**
   * Frees a range of final rows, whose start is the same each time, and returns whether it got to
   * the end.
   *
   * @param pay takes the bytes of a row, and returns whether to go on
   */
  boolean free(long from, long to, IntPredicate pay) {
    long end = endOfFreed(from);
    for (boolean mayGoOn = true; end < to && mayGoOn; end++) {
      Item row = itemAt(end);
      Item freed = new Item.Freed(from == 0 ? LEAST_KEY : row.key);
      Summary[] summaries = store.summariesOf(row);
      if (end > from) {
        Summary[] earlier = store.summariesOf(itemAt(from));
        Arrays.setAll(summaries, i -> earlier[i].then(summaries[i]));
        remove(from);
      }
      freed.size = end + 1 - from;
      freed.summaries = summaries;
      replace(root, from, freed);
      trim(0);
      mayGoOn = pay.test(row.key.length);
    }
    return end >= to;
  }

  /** Removes a row, or the freed ones. Nodes go once they are empty, and are never merged. */
  void remove(long position) {
    replace(root, position, null);
    while (read(root).size() == 1 && read(root).getFirst() instanceof Item.Node only) {
      root.hold(edit(only));
      store.delete(partition, only);
    }
  }

  private void replace(Item.Node node, long position, @Nullable Item other) {
    version++;
    List<Item> items = edit(node);
    int index = indexOf(items, position);
    if (items.get(index) instanceof Item.Node child) {
      replace(child, position - sizeOf(items, index), other);
      if (child.size == 0) {
        store.delete(partition, child);
        items.remove(index);
      }
    } else if (other == null) {
      items.remove(index);
    } else {
      items.set(index, other);
    }
    node.hold(items);
  }
}
