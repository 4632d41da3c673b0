package io.tidemark.dataflow.window;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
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

  /** The nodes that one row's frames need must fit, or each row would read them again. */
  private static final int MAX_HELD_BYTES = 4 * ShardWriter.PAGE_BYTES;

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

  // The leaf that was found last, since most work is on a row and its neighbours. The path has the
  // nodes from the root to that leaf, and is empty whenever nodes have come or gone.
  private Item.Node[] path = new Item.Node[1];
  private int depth;
  private long leafStart;

  // No row before this one is stale, until positions change.
  private long lastTaken;
  private long takenVersion = -1;

  /** What a stored root starts with. */
  record Header(long lastId, long finalRows, long due) {
    static final Header EMPTY = new Header(NodeTable.ROOT, 0, Sweeper.NEVER);

    static Header read(NodeReader in) {
      return new Header(in.number(), in.number(), in.flag() ? in.number() : Sweeper.NEVER);
    }
  }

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
    Header header = stored == null ? Header.EMPTY : Header.read(stored);
    lastId = header.lastId;
    finalRows = header.finalRows;
    due = header.due;
    root.hold(stored == null ? new Items() : store.itemsOf(stored));
    heldBytes = 0;
    depth = 0;
    version++;
  }

  /** Hands the changes to the store, which must be flushed before the partition is opened again. */
  void close() {
    store.save(partition, root, this::writeHeader);
    if (store.unflushedBytes() > ShardWriter.PAGE_BYTES) {
      store.flush(requireNonNull(state));
    }
  }

  /** Lets go of the partition that was closed last. */
  void release() {
    root = new Item.Node(LEAST_KEY, NodeTable.ROOT);
    path = new Item.Node[1];
    depth = 0;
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
    heldBytes += store.takeMadeBytes();
    if (heldBytes > MAX_HELD_BYTES) {
      close();
      store.flush(requireNonNull(state));
      Items items = read(root);
      for (int i = 0; i < items.count(); i++) {
        if (items.get(i) instanceof Item.Node child) {
          child.items = null;
        }
      }
      heldBytes = 0;
      depth = 0;
    }
  }

  long size() {
    return root.size;
  }

  boolean isOneLeaf() {
    return read(root).isLeaf();
  }

  /** Returns how many of the first rows have results that can no longer change. */
  long finalRows() {
    return finalRows;
  }

  /** Raises the number of final rows, and returns it. */
  long finishBefore(long position) {
    // Nothing retracts their results, so these need not be stored. Other leaves are seldom written
    // again.
    for (long row = finalRows; row < position && isOneLeaf(); row++) {
      rowAt(row).shown = Item.Row.NOT_SHOWN;
    }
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

  private Items read(Item.Node node) {
    if (node.items == null) {
      store.load(partition, node, requireNonNull(state));
    }
    return requireNonNull(node.items);
  }

  /** Returns a node's items for a change. All nodes above it must be changing too. */
  private Items edit(Item.Node node) {
    Items items = read(node);
    if (node.stale == node.size) {
      items.markAllStale();
    }
    node.changed = true;
    return items;
  }

  Item.Row rowAt(long position) {
    return (Item.Row) itemAt(position);
  }

  private Item itemAt(long position) {
    Item.Node leaf = seek(position);
    Items items = read(leaf);
    long offset = position - leafStart;
    return items.get(items.count() == leaf.size ? (int) offset : items.indexOf(offset));
  }

  private boolean isOnPath(long position) {
    return depth > 0 && position >= leafStart && position < leafStart + path[depth - 1].size;
  }

  /** Leads the path to a row's leaf, and returns that. */
  private Item.Node seek(long position) {
    return isOnPath(position)
        ? path[depth - 1]
        : descend(node -> read(node).indexOf(position - leafStart));
  }

  /** Leads the path through the chosen child of each node, and returns the leaf. */
  private Item.Node descend(ToIntFunction<Item.Node> choice) {
    Item.Node node = root;
    leafStart = 0;
    for (depth = 0; ; ) {
      path = depth < path.length ? path : Arrays.copyOf(path, 2 * depth);
      path[depth++] = node;
      Items items = read(node);
      if (items.isLeaf()) {
        return node;
      }
      int index = choice.applyAsInt(node);
      leafStart += items.rowsBefore(index);
      node = (Item.Node) items.get(index);
    }
  }

  /** Returns the items of the path's leaf for a change, which adds so many rows and stale rows. */
  private Items editPath(long rows, long stale) {
    for (int level = 0; level < depth; level++) {
      Item.Node node = path[level];
      edit(node);
      node.size += rows;
      node.stale += stale;
      if (rows != 0) {
        node.summaries = null;
      }
    }
    return read(path[depth - 1]);
  }

  /** Returns a vector with one value, which lasts until another row is asked for. */
  Vector valueAt(long position, int column) {
    return columns.column(rowAt(position), column);
  }

  long peerStart(long position) {
    if (position == 0) {
      return 0;
    }
    byte[] peers = columns.peerKey(rowAt(position));
    return itemAt(position - 1).compareWith(peers) == 0 ? countBefore(peers, false) : position;
  }

  long peerEnd(long position) {
    if (position + 1 == size()) {
      return size();
    }
    byte[] peers = columns.peerKey(rowAt(position));
    return itemAt(position + 1).compareWith(peers) == 0 ? countBefore(peers, true) : position + 1;
  }

  /** Counts the rows whose keys sort before a prefix, and perhaps those that start with it. */
  long countBefore(byte[] prefix, boolean inclusive) {
    long count = 0;
    for (Items items = read(root); ; ) {
      int index = items.search(prefix, inclusive);
      count += items.rowsBefore(index);
      if (items.isLeaf()) {
        return count;
      }
      items = read((Item.Node) items.get(index));
    }
  }

  /** Returns a measure's summary of a range, or null if that has no rows. */
  @Nullable Summary summary(int measure, long from, long to) {
    return from < to ? summary(root, measure, from, to) : null;
  }

  private @Nullable Summary summary(Item.Node node, int measure, long from, long to) {
    Summary all = null;
    long start = 0;
    Items items = read(node);
    for (int i = 0; i < items.count(); i++) {
      Item item = items.get(i);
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
    Items items = edit(node);
    for (int i = 0; i < items.count(); i++) {
      Item item = items.get(i);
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
    Items parts = read((Item.Node) item);
    for (int i = 0; i < parts.count() && start < to; i++) {
      Item part = parts.get(i);
      if (from < start + part.size && !isStale(part, from - start, to - start)) {
        return false;
      }
      start += part.size;
    }
    return true;
  }

  /** Returns the position of the first stale row, whose results the caller must then set. */
  long takeStale() {
    if (takenVersion != version || !isOnPath(lastTaken) || path[depth - 1].stale == 0) {
      descend(node -> edit(node).firstStale());
    }
    Items leaf = editPath(0, -1);
    int index = leaf.firstStale();
    leaf.get(index).stale = 0;
    takenVersion = version;
    lastTaken = leafStart + leaf.rowsBefore(index);
    return lastTaken;
  }

  /** Adds a stale row after its copies, and returns its position. */
  long insert(byte[] key) {
    version++;
    int index = depth == 0 ? -1 : placeInLeaf(key);
    if (index < 0) {
      index = read(descend(node -> read(node).search(key, true))).search(key, true);
    }
    Items leaf = editPath(1, 1);
    leaf.insert(index, new Item.Row(key, Item.Row.NOT_SHOWN, 1));
    long position = leafStart + leaf.rowsBefore(index);
    requireOpen(position);
    if (isOverfull(leaf)) {
      splitAbove(position);
    }
    return position;
  }

  /** Makes freed rows all that an empty partition has. */
  void beginWith(Item freed) {
    edit(root).add(freed);
    root.hold(read(root));
    finalRows = size();
  }

  /** Adds a final row, to a partition that has only such. */
  void insertFinal(byte[] key) {
    finalRows = 0;
    insert(key);
    takeStale();
    finalRows = size();
  }

  /** Returns where a key goes in the path's leaf, or -1 if it may belong in another. */
  private int placeInLeaf(byte[] key) {
    Item.Node leaf = path[depth - 1];
    int index = read(leaf).search(key, true);
    return index > 0 && (index < read(leaf).count() || leafStart + leaf.size == size())
        ? index
        : -1;
  }

  /** Hears that a row has got results of so many bytes. */
  void widened(long position, int resultBytes) {
    if (resultBytes > MAX_LEAF_BYTES / MAX_ITEMS) {
      splitAbove(position);
    }
  }

  /** Splits the nodes that hold a row, where they are too full. */
  private void splitAbove(long position) {
    depth = 0;
    splitBelow(root, position, position);
    if (isOverfull(read(root))) {
      Items halves = new Items();
      halves.add(newNode(LEAST_KEY, read(root)));
      split(halves, 0, position);
      root.hold(halves);
    }
  }

  private void splitBelow(Item.Node node, long offset, long position) {
    Items items = edit(node);
    int index = items.indexOf(offset);
    if (items.get(index) instanceof Item.Node child) {
      splitBelow(child, offset - items.rowsBefore(index), position);
      if (isOverfull(read(child))) {
        split(items, index, position);
      }
    }
  }

  private static boolean isOverfull(Items items) {
    return items.count() > MAX_ITEMS
        || (items.count() > 1 && items.isLeaf() && items.rowBytes() > MAX_LEAF_BYTES);
  }

  /**
   * Splits in the middle, unless the new row is the last, so that rows in order fill their nodes.
   */
  private void split(Items siblings, int index, long newPosition) {
    Item.Node node = (Item.Node) siblings.get(index);
    Items items = edit(node);
    int kept = newPosition == size() - 1 ? items.count() - 1 : items.count() / 2;
    byte[] key = items.get(kept).key;
    int common = items.isLeaf() ? Arrays.mismatch(items.get(kept - 1).key, key) : -1;
    siblings.insert(
        index + 1, newNode(common < 0 ? key : Arrays.copyOf(key, common + 1), items.cut(kept)));
    node.hold(items);
  }

  private Item.Node newNode(byte[] key, Items items) {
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
   * @param pay takes the bytes of a row, and returns whether to go on after its leaf
   */
  boolean free(long from, long to, IntPredicate pay) {
    long end = endOfFreed(from);
    for (boolean mayGoOn = true; end < to && mayGoOn; trim(0)) {
      Summary[] summaries = store.summariesOf(itemAt(from)).clone();
      long leafRows = seek(end).size;
      int rows = (int) (Math.min(to, leafStart + leafRows) - end);
      for (long position = end; position < end + rows; position++) {
        Item row = itemAt(position);
        for (int i = 0; position > from && i < summaries.length; i++) {
          summaries[i] = summaries[i].then(store.summariesOf(row)[i]);
        }
        mayGoOn &= pay.test(row.key.length);
      }
      Item freed = new Item.Freed(from == 0 ? LEAST_KEY : itemAt(end + rows - 1).key);
      freed.size = end + rows - from;
      freed.summaries = summaries;
      int earlier = end > from ? 1 : 0;
      if (!isOnPath(from)) {
        remove(from);
        earlier = 0;
      }
      replace(root, from, earlier + rows, freed);
      end += rows;
    }
    return end >= to;
  }

  /** Removes a row, or the freed ones. Nodes go once they are empty, and are never merged. */
  void remove(long position) {
    replace(root, position, 1, null);
    while (read(root).count() == 1 && read(root).get(0) instanceof Item.Node only) {
      root.hold(edit(only));
      store.delete(partition, only);
    }
  }

  /** Replaces some items of one leaf, from a position on. */
  private void replace(Item.Node node, long position, int count, @Nullable Item other) {
    version++;
    depth = 0;
    Items items = edit(node);
    int index = items.indexOf(position);
    if (items.get(index) instanceof Item.Node child) {
      replace(child, position - items.rowsBefore(index), count, other);
      if (child.size == 0) {
        store.delete(partition, child);
        items.remove(index, index + 1);
      }
    } else {
      items.remove(index, index + count);
      if (other != null) {
        items.insert(index, other);
      }
    }
    node.hold(items);
  }
}
