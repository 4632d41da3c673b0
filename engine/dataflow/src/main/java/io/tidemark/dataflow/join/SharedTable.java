package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A side that stores no rows, because an aggregate in the same shard has one for each join key. Any
 * number of joins can so share that aggregate's table.
 *
 * <p>That table already has the epoch's changes, so this side's must be paired first. If they are
 * put off, a table of the join's own holds each of their keys' rows as the join knows it, or an
 * empty value for none.
 */
final class SharedTable implements SideTable {
  private final TableId known;
  private final JoinOperator.Lookup lookup;
  private final RowFormat format;
  private final JoinPage page = new JoinPage();
  private final BytesVector stored = new BytesVector();
  private final BytesVector others = new BytesVector();
  private final Records written = new Records();

  /** The rows of the open keys, and the number of each one's key. */
  private final BytesVector rows = new BytesVector();

  private int[] keyOfRow = {};

  SharedTable(TableId known, JoinOperator.Lookup lookup, RowFormat format) {
    this.known = known;
    this.lookup = lookup;
    this.format = format;
  }

  @Override
  public void open(BytesVector joinKeys, ShardWriter state) {
    stored.clear();
    state.get(known, joinKeys, stored);
    rows.clear();
    others.clear();
    keyOfRow = Scratch.atLeast(keyOfRow, joinKeys.size);
    for (int key = 0; key < joinKeys.size; key++) {
      if (stored.isNull(key)) {
        others.addFrom(joinKeys, key);
      } else if (stored.lengths[key] > 0) {
        keyOfRow[rows.size] = key;
        rows.addFrom(stored, key);
      }
    }
    Batch found = lookup.find(others, state);
    BytesVector encoded = format.encodeWhole(found.columns(), null, found.size());
    for (int row = 0, key = 0; row < encoded.size; row++, key++) {
      while (!Slices.startsWith(encoded, row, joinKeys, key)) {
        key++;
      }
      keyOfRow[rows.size] = key;
      rows.addFrom(encoded, row);
    }
  }

  @Override
  public FanOut measure(JoinChanges changes, long maxBytes, ShardWriter state) {
    FanOut fanOut = new FanOut();
    for (int row = 0; row < rows.size; row++) {
      fanOut.add(changes, keyOfRow[row], 1, rows.lengths[row]);
    }
    return fanOut;
  }

  @Override
  public @Nullable Position read(
      JoinChanges changes,
      @Nullable Position from,
      @Nullable Position end,
      ShardWriter state,
      Predicate<JoinPage> pages) {
    for (int row = 0; row < rows.size; row++) {
      page.describe(page.size(), keyOfRow[row], 1, 0);
      page.rows.addFrom(rows, row);
      if (page.size() == JoinPage.CAPACITY) {
        page.handOver(pages);
      }
    }
    page.handOver(pages);
    return null;
  }

  @Override
  public void writeMatches(JoinPage changed, ShardWriter state) {
    throw new InvariantViolation("shared rows have no matches");
  }

  @Override
  public void putOff(JoinChanges changes, ShardWriter state) {
    remember(changes, false, -1, state);
  }

  @Override
  public void write(JoinChanges changes, ShardWriter state) {
    remember(changes, true, 1, state);
  }

  /** Stores the row with this sign of each key that the join's own table has, or of each other. */
  private void remember(JoinChanges changes, boolean ifKnown, int sign, ShardWriter state) {
    stored.clear();
    state.get(known, changes.keys(), stored);
    written.clear();
    for (int key = 0; key < stored.size; key++) {
      if (stored.isNull(key) != ifKnown) {
        int change = changes.first[key];
        while (change != JoinChanges.NONE && Long.signum(changes.weights[change]) != sign) {
          change = changes.next[change];
        }
        written.keys.addFrom(changes.keys(), key);
        if (change == JoinChanges.NONE) {
          written.values.addWritten(0);
        } else {
          written.values.addFrom(changes.rows(), change);
        }
      }
    }
    if (written.size() > 0) {
      state.put(known, written.keys, written.values);
    }
  }
}
