package io.tidemark.dataflow.window;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hands a shard's rows from its trees to a window's log, and the other way. The trees have no work
 * left, and of their calls only counts and sums start at a partition's first row.
 */
public final class TreeContents {
  private static final int PAGE_ROWS = 256;
  private static final byte NODES = 0;
  private static final byte VISITS = 1;

  private final WindowOperator.Tables tables;
  private final NodeTable store;
  private final RowTree tree;
  private final KeyCodec partitions;

  TreeContents(WindowOperator.Tables tables, NodeTable store, RowTree tree, KeyCodec partitions) {
    this.tables = tables;
    this.store = store;
    this.tree = tree;
    this.partitions = partitions;
  }

  /** Starts the trees of new partitions with freed rows. */
  public void begin(List<Prefix> prefixes, ShardWriter state) {
    BytesVector noRoot = new BytesVector();
    noRoot.addNull();
    for (Prefix prefix : prefixes) {
      Item freed = new Item.Freed(new byte[0]);
      freed.size = prefix.rows();
      freed.summaries =
          store.meanings().stream()
              .map(meaning ->
                  meaning instanceof Prefix.Meaning total
                      ? new Total(prefix.totals().get(total), false, null)
                      : Extreme.NULL)
              .toArray(Summary[]::new);
      tree.open(prefix.partition(), noRoot, 0, state);
      tree.beginWith(freed);
      tree.close();
    }
    store.flush(state);
  }

  /** Adds rows whose results can no longer change, to trees that have only such rows. */
  public void addFinal(BytesVector rows, ShardWriter state) {
    Records root = new Records();
    for (List<Change> changes : Change.byPartition(rows, _ -> 1, partitions)) {
      root.clear();
      root.keys.add(changes.getFirst().partition());
      state.get(tables.nodes(), root.keys, root.values);
      tree.open(changes.getFirst().partition(), root.values, 0, state);
      for (Change change : changes) {
        for (long copy = 0; copy < change.weight(); copy++) {
          tree.insertFinal(change.key());
        }
      }
      tree.close();
    }
    store.flush(state);
  }

  /** Returns about how large the trees are, or the most if the store cannot tell. */
  public long approximateBytes(ShardReader state) {
    Records page = new Records();
    if (!state.scanPage(tables.nodes(), KeyRange.ALL, null, PAGE_ROWS, page.keys, page.values)) {
      return page.bytes();
    }
    long nodes = state.approximateRows(tables.nodes());
    return nodes < page.size() ? Long.MAX_VALUE : nodes * page.bytes() / page.size();
  }

  /** Appends what the first page has. */
  public void sample(ShardReader state, BytesVector rows, List<Prefix> prefixes) {
    Records page = new Records();
    var _ = state.scanPage(tables.nodes(), KeyRange.ALL, null, PAGE_ROWS, page.keys, page.values);
    var _ = appendRows(page, rows, prefixes);
  }

  /**
   * Deletes a page, appends what it had, and returns the next cursor, or null at the end. A cursor
   * is empty at first, and then a table's number and a key.
   */
  public byte @Nullable [] take(
      byte[] cursor, ShardWriter state, BytesVector rows, List<Prefix> prefixes) {
    byte part = cursor.length == 0 ? NODES : cursor[0];
    TableId table = part == NODES ? tables.nodes() : tables.visits();
    // The empty key is a partition's too.
    byte[] after = cursor.length < 2 ? null : Arrays.copyOfRange(cursor, 2, cursor.length);
    Records page = new Records();
    boolean hasMore = state.scanPage(table, KeyRange.ALL, after, PAGE_ROWS, page.keys, page.values);
    int taken = part == NODES ? appendRows(page, rows, prefixes) : page.size();
    hasMore |= taken < page.size();
    page.keys.size = taken;
    page.values.clear();
    for (int row = 0; row < taken; row++) {
      page.values.addNull();
    }
    state.put(table, page.keys, page.values);
    if (!hasMore) {
      return part == NODES ? new byte[] {VISITS} : null;
    }
    byte[] last = page.keys.bytes(taken - 1);
    byte[] next = new byte[2 + last.length];
    next[0] = part;
    System.arraycopy(last, 0, next, 2, last.length);
    return next;
  }

  /** Returns how many nodes it has taken. Rows may be far larger, since each has its partition. */
  private int appendRows(Records nodes, BytesVector rows, List<Prefix> prefixes) {
    int[] lengths = new int[nodes.size()];
    partitions.measure(nodes.keys, lengths);
    int node = 0;
    for (; node < nodes.size() && rows.used < ShardWriter.PAGE_BYTES; node++) {
      byte[] partition = Arrays.copyOf(nodes.keys.bytes(node), lengths[node]);
      NodeReader stored = new NodeReader(nodes.values, node);
      if (lengths[node] == nodes.keys.lengths[node]) {
        var _ = RowTree.Header.read(stored);
      }
      Items items = store.itemsOf(stored);
      for (int i = 0; i < items.count(); i++) {
        Item item = items.get(i);
        if (item instanceof Item.Row) {
          RowColumns.appendWhole(rows, partition, item.key);
        } else if (item instanceof Item.Freed) {
          appendFreed(partition, item, rows, prefixes);
        }
      }
    }
    var _ = store.takeMadeBytes();
    return node;
  }

  private void appendFreed(byte[] partition, Item freed, BytesVector rows, List<Prefix> prefixes) {
    Map<Prefix.Meaning, BigDecimal> totals = new HashMap<>();
    Summary[] summaries = store.summariesOf(freed);
    for (int i = 0; i < summaries.length; i++) {
      if (summaries[i] instanceof Marks marks && marks.exist()) {
        RowColumns.appendWhole(rows, partition, marks.last());
      } else if (summaries[i] instanceof Total(BigDecimal sum, _, _) && sum != null) {
        totals.put((Prefix.Meaning) store.meanings().get(i), sum);
      }
    }
    prefixes.add(new Prefix(partition, freed.size, totals));
  }
}
