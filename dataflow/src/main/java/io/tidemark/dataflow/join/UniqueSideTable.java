package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.Varints;
import java.util.function.Consumer;

/** Maps each join key to the matches and the rest of its only row. It needs no order or scans. */
final class UniqueSideTable implements SideTable {
  private final TableId table;
  private final Page page = new Page();
  private final BytesVector found = new BytesVector();
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();
  private BytesVector askedKeys = new BytesVector();

  UniqueSideTable(TableId table) {
    this.table = table;
  }

  @Override
  public void read(BytesVector joinKeys, ShardWriter state, Consumer<Page> pages) {
    askedKeys = joinKeys;
    page.rows.clear();
    found.clear();
    state.get(table, joinKeys, found);
    for (int key = 0; key < joinKeys.size; key++) {
      if (found.isNull(key)) {
        continue;
      }
      int start = found.starts[key];
      int rest = Varints.skip(found.data, start);
      page.describe(page.size(), key, 1, Varints.read(found.data, start));
      Words.appendJoined(
          page.rows, joinKeys, key, found.data, rest, start + found.lengths[key] - rest);
      if (page.size() == Page.CAPACITY) {
        page.handOver(pages);
      }
    }
    page.handOver(pages);
  }

  @Override
  public void writeMatches(Page changed, ShardWriter state) {
    keys.clear();
    values.clear();
    for (int row = 0; row < changed.size(); row++) {
      if (changed.matches[row] != changed.storedMatches[row]) {
        keys.addFrom(askedKeys, changed.keys[row]);
        addValue(changed.matches[row], changed.rows, row, askedKeys.lengths[changed.keys[row]]);
      }
    }
    state.put(table, keys, values);
  }

  @Override
  public void write(Changes changes, ShardWriter state) {
    values.clear();
    for (int key = 0; key < changes.keys().size; key++) {
      int added = addedRow(changes, key);
      if (added == Changes.NONE) {
        values.addNull();
      } else {
        addValue(
            changes.matches[added],
            changes.rows(),
            changes.rowOf(added),
            changes.keys().lengths[key]);
      }
    }
    state.put(table, changes.keys(), values);
  }

  private int addedRow(Changes changes, int key) {
    int added = Changes.NONE;
    for (int change = changes.first[key]; change != Changes.NONE; change = changes.next[change]) {
      if (changes.weights[change] == 1 && added == Changes.NONE) {
        added = change;
      } else if (changes.weights[change] != -1) {
        throw new InvariantViolation(table + " got several rows for one unique join key");
      }
    }
    return added;
  }

  private void addValue(long matches, BytesVector rows, int row, int keyLength) {
    int restLength = rows.lengths[row] - keyLength;
    values.reserveBytes(Varints.MAX_BYTES + restLength);
    int at = Varints.write(values.data, values.used, matches);
    System.arraycopy(rows.data, rows.starts[row] + keyLength, values.data, at, restLength);
    values.addWritten(at + restLength - values.used);
  }
}
