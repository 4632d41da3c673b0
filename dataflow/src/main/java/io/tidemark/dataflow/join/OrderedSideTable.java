package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Maps each whole row, which starts with its join key, to its count and its matches. */
final class OrderedSideTable implements SideTable {
  private final TableId table;
  private final Page page = new Page();
  private final BytesVector keys = new BytesVector();
  private final BytesVector oldValues = new BytesVector();
  private final BytesVector values = new BytesVector();
  private int[] written = {};

  OrderedSideTable(TableId table) {
    this.table = table;
  }

  @Override
  public void read(BytesVector joinKeys, ShardWriter state, Consumer<Page> pages) {
    page.rows.clear();
    for (int key = 0; key < joinKeys.size; key++) {
      KeyRange range = KeyRange.prefixed(joinKeys.bytes(key));
      byte[] after = null;
      while (fill(key, range, after, state)) {
        after = page.rows.bytes(Page.CAPACITY - 1);
        page.handOver(pages);
      }
    }
    page.handOver(pages);
  }

  /** Adds rows of one key to the page, and tells whether that is full. */
  private boolean fill(int key, KeyRange range, byte @Nullable [] after, ShardWriter state) {
    int first = page.size();
    oldValues.clear();
    int found = state.scan(table, range, after, Page.CAPACITY - first, page.rows, oldValues);
    for (int i = 0; i < found; i++) {
      long matches =
          Varints.read(oldValues.data, Varints.skip(oldValues.data, oldValues.starts[i]));
      page.describe(first + i, key, oldCount(i), matches);
    }
    return page.size() == Page.CAPACITY;
  }

  @Override
  public void writeMatches(Page changed, ShardWriter state) {
    keys.clear();
    values.clear();
    for (int row = 0; row < changed.size(); row++) {
      if (changed.matches[row] != changed.storedMatches[row]) {
        keys.addFrom(changed.rows, row);
        addValue(changed.counts[row], changed.matches[row]);
      }
    }
    state.put(table, keys, values);
  }

  @Override
  public void write(Changes changes, ShardWriter state) {
    keys.clear();
    written = Scratch.atLeast(written, changes.size());
    for (int key = 0; key < changes.keys().size; key++) {
      for (int change = changes.first[key]; change != Changes.NONE; change = changes.next[change]) {
        written[keys.size] = change;
        keys.addFrom(changes.rows(), changes.rowOf(change));
      }
    }
    oldValues.clear();
    state.get(table, keys, oldValues);
    values.clear();
    for (int i = 0; i < keys.size; i++) {
      addValue(
          Counts.sum(oldCount(i), changes.weights[written[i]], table), changes.matches[written[i]]);
    }
    state.put(table, keys, values);
  }

  private long oldCount(int row) {
    return oldValues.isNull(row) ? 0 : Varints.read(oldValues.data, oldValues.starts[row]);
  }

  private void addValue(long count, long matches) {
    if (count == 0) {
      values.addNull();
      return;
    }
    values.reserveBytes(2 * Varints.MAX_BYTES);
    values.addWritten(
        Varints.write(values.data, Varints.write(values.data, values.used, count), matches)
            - values.used);
  }
}
