package io.tidemark.dataflow.window;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The nodes of all partitions' trees, in a hashed table. A root's key is its partition, and its
 * value starts with a header. Another node's key is its partition and its id.
 */
final class NodeTable {
  static final long ROOT = 0;

  // The kinds of item. An item starts with one number for its kind and its key's length.
  private static final int KINDS = 4;
  private static final int CURRENT_ROW = 0;
  private static final int STALE_ROW = 1;
  private static final int NODE = 2;
  private static final int FREED = 3;

  /** What an item or a summary takes as objects, which is many times its stored size. */
  private static final int OBJECT_BYTES = 64;

  private final TableId table;
  private final List<Measure> measures = new ArrayList<>();

  /** The measure of each stored summary. Calls share a measure in memory, but not when stored. */
  private final List<Integer> storedMeasures = new ArrayList<>();

  private long madeBytes;
  private long writtenBytes;

  private final Records read = new Records();
  private final Records written = new Records();
  private final NodeWriter out = new NodeWriter(written.values);

  NodeTable(TableId table) {
    this.table = table;
  }

  /** Adds a measure before any tree is read, and returns its number. */
  int add(Measure measure) {
    int number = meanings().indexOf(measure.meaning());
    if (number < 0) {
      number = measures.size();
      measures.add(measure);
    }
    storedMeasures.add(number);
    return number;
  }

  /** Returns those of the measures, by their numbers. */
  List<Object> meanings() {
    return Lists.transform(measures, Measure::meaning);
  }

  /** Reads a node's items. */
  void load(byte[] partition, Item.Node node, ShardReader state) {
    read.clear();
    addKey(partition, node, read.keys);
    state.get(table, read.keys, read.values);
    if (read.values.isNull(0)) {
      throw new InvariantViolation("%s lacks node %d of a partition".formatted(table, node.id));
    }
    node.items = itemsOf(new NodeReader(read.values, 0));
  }

  Items itemsOf(NodeReader in) {
    Items items = new Items();
    while (in.hasMore()) {
      long head = in.number();
      int kind = (int) (head % KINDS);
      byte[] key = in.raw((int) (head / KINDS));
      Item item =
          switch (kind) {
            case NODE -> summarized(new Item.Node(key, in.number()), in);
            case FREED -> summarized(new Item.Freed(key), in);
            default -> new Item.Row(key, in.bytes(), kind == STALE_ROW ? 1 : 0);
          };
      items.add(item);
      madeBytes +=
          OBJECT_BYTES + key.length + (item instanceof Item.Row row ? row.shown.length : 0);
    }
    return items;
  }

  private Item summarized(Item item, NodeReader in) {
    item.size = in.number();
    item.stale = in.number();
    Summary[] summaries = new Summary[measures.size()];
    for (int measure : storedMeasures) {
      summaries[measure] = measures.get(measure).reader().apply(in);
    }
    item.summaries = summaries;
    madeBytes += (long) OBJECT_BYTES * summaries.length;
    return item;
  }

  Summary[] summariesOf(Item item) {
    if (item.summaries == null) {
      Summary[] summaries = new Summary[measures.size()];
      for (int i = 0; i < summaries.length; i++) {
        summaries[i] = summarize(item, i);
      }
      item.summaries = summaries;
      madeBytes += (long) OBJECT_BYTES * summaries.length;
    }
    return item.summaries;
  }

  /**
   * Returns about how much memory the items and summaries take that were made since the last call.
   */
  long takeMadeBytes() {
    long bytes = madeBytes;
    madeBytes = 0;
    return bytes;
  }

  private Summary summarize(Item item, int measure) {
    if (item instanceof Item.Row row) {
      return measures.get(measure).ofRow().apply(row);
    }
    Summary all = null;
    Items parts = requireNonNull(((Item.Node) item).items);
    for (int i = 0; i < parts.count(); i++) {
      all = Summary.join(all, summariesOf(parts.get(i))[measure]);
    }
    return requireNonNull(all);
  }

  /** Writes what has changed of a node and of those below it, by the next {@link #flush}. */
  void save(byte[] partition, Item.Node node, Consumer<NodeWriter> header) {
    if (!node.changed) {
      return;
    }
    node.changed = false;
    Items items = requireNonNull(node.items);
    if (items.count() == 0) {
      delete(partition, node);
      return;
    }
    addKey(partition, node, written.keys);
    if (node.id == ROOT) {
      header.accept(out);
    }
    for (int i = 0; i < items.count(); i++) {
      write(items.get(i));
    }
    out.end();
    for (int i = 0; !items.isLeaf() && i < items.count(); i++) {
      save(partition, (Item.Node) items.get(i), header);
    }
  }

  private void write(Item item) {
    long head = (long) KINDS * item.key.length;
    if (item instanceof Item.Row row) {
      out.numberAndRaw(head + (row.stale > 0 ? STALE_ROW : CURRENT_ROW), row.key);
      out.bytes(row.shown);
    } else if (item instanceof Item.Node node) {
      out.numberAndRaw(head + NODE, node.key);
      out.number(node.id);
      writeSummaries(node);
    } else {
      out.numberAndRaw(head + FREED, item.key);
      writeSummaries(item);
    }
  }

  private void writeSummaries(Item item) {
    out.number(item.size);
    out.number(item.stale);
    Summary[] summaries = summariesOf(item);
    for (int measure : storedMeasures) {
      summaries[measure].write(out);
    }
  }

  void delete(byte[] partition, Item.Node node) {
    addKey(partition, node, written.keys);
    written.values.addNull();
  }

  int unflushedBytes() {
    return written.keys.used + written.values.used;
  }

  void flush(ShardWriter state) {
    if (written.size() > 0) {
      state.put(table, written.keys, written.values);
      writtenBytes += written.keys.used + written.values.used;
      written.clear();
    }
  }

  long takeWrittenBytes() {
    long bytes = writtenBytes;
    writtenBytes = 0;
    return bytes;
  }

  private static void addKey(byte[] partition, Item.Node node, BytesVector keys) {
    NodeWriter key = new NodeWriter(keys);
    key.raw(partition);
    if (node.id != ROOT) {
      key.number(node.id);
    }
    key.end();
  }
}
