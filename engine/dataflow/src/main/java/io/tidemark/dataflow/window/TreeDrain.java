package io.tidemark.dataflow.window;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows out of a shard's trees, which have no work left and no frame that starts at a
 * partition's first row. A cursor is empty at first, and then a table's number and a key.
 */
record TreeDrain(WindowOperator.Tables tables, NodeTable store, KeyCodec partitions) {
  private static final int PAGE_ROWS = 256;
  private static final byte NODES = 0;
  private static final byte VISITS = 1;

  /** Returns about how large the trees are, or the most if the store cannot tell. */
  long approximateBytes(ShardReader state) {
    Records page = new Records();
    if (!state.scanPage(tables.nodes(), KeyRange.ALL, null, PAGE_ROWS, page.keys, page.values)) {
      return page.bytes();
    }
    long nodes = state.approximateRows(tables.nodes());
    return nodes < page.size() ? Long.MAX_VALUE : nodes * page.bytes() / page.size();
  }

  /** Deletes a page, appends its rows, and returns the next cursor, or null at the end. */
  byte @Nullable [] take(byte[] cursor, ShardWriter state, BytesVector rows) {
    byte part = cursor.length == 0 ? NODES : cursor[0];
    TableId table = part == NODES ? tables.nodes() : tables.visits();
    // The empty key is a partition's too.
    byte[] after = cursor.length < 2 ? null : Arrays.copyOfRange(cursor, 2, cursor.length);
    Records page = new Records();
    boolean hasMore = state.scanPage(table, KeyRange.ALL, after, PAGE_ROWS, page.keys, page.values);
    if (part == NODES) {
      appendRows(page, rows);
    }
    page.values.clear();
    for (int row = 0; row < page.size(); row++) {
      page.values.addNull();
    }
    state.put(table, page.keys, page.values);
    if (!hasMore) {
      return part == NODES ? new byte[] {VISITS} : null;
    }
    byte[] last = page.keys.bytes(page.size() - 1);
    byte[] next = new byte[2 + last.length];
    next[0] = part;
    System.arraycopy(last, 0, next, 2, last.length);
    return next;
  }

  private void appendRows(Records nodes, BytesVector rows) {
    int[] lengths = new int[nodes.size()];
    partitions.measure(nodes.keys, lengths);
    for (int node = 0; node < nodes.size(); node++) {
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
        } else if (item instanceof Item.Freed
            && store.summariesOf(item).length > 0
            && store.summariesOf(item)[0] instanceof Marks marks
            && marks.exist()) {
          RowColumns.appendWhole(rows, partition, marks.last());
        }
      }
    }
    var _ = store.takeMadeBytes();
  }
}
