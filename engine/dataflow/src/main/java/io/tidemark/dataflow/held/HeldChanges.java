package io.tidemark.dataflow.held;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that wait for a held operator in one shard. They are added up for each row, so rows
 * that have made it fail never reach it if they are deleted meanwhile. Retractions are taken first,
 * so new rows never meet those that are about to go.
 *
 * <p>A key is a mark and the row. The mark is the input, counted from 1, and for a row that is
 * added {@link #INPUTS} more. The key {@link #HEADER} exists while any other may, and has the last
 * key that was taken.
 */
public final class HeldChanges {
  private static final byte[] HEADER = {0};
  private static final int INPUTS = 2;
  private static final int PAGE_ROWS = 1024;

  /** Some changes of one input. */
  public record Page(int input, Records changes) {}

  private final TableId table;
  private final Lag lag;
  private boolean existed;
  private byte @Nullable [] lastTaken;

  /** Keeps the changes in an ordered table. */
  public HeldChanges(TableId table, Lag lag) {
    this.table = table;
    this.lag = lag;
  }

  /** Starts a turn, which {@link #save} ends. */
  public void load(ShardReader state) {
    BytesVector key = new BytesVector();
    key.add(HEADER);
    BytesVector value = new BytesVector();
    state.get(table, key, value);
    existed = !value.isNull(0);
    lastTaken = existed ? value.bytes(0) : null;
  }

  public boolean isEmpty() {
    return lastTaken == null;
  }

  public void add(int input, Records changes, ShardWriter state) {
    if (changes.size() == 0) {
      return;
    }
    CountedRows sums = new CountedRows(List.of(), List.of());
    sums.sum(changes.keys, changes.values);
    BytesVector rows = sums.summedRows();
    BytesVector marks = new BytesVector();
    marks.add(new byte[] {(byte) (input + 1)});
    marks.add(new byte[] {(byte) (input + 1 + INPUTS)});
    BytesVector keys = new BytesVector();
    for (int key = 0; key < 2 * rows.size; key++) {
      int row = key / 2;
      Words.appendJoined(keys, marks, key % 2, rows.data, rows.starts[row], rows.lengths[row]);
    }
    BytesVector before = new BytesVector();
    state.get(table, keys, before);
    BytesVector after = new BytesVector();
    for (int row = 0; row < rows.size; row++) {
      long count =
          Math.addExact(
              Counts.read(before, 2 * row) + Counts.read(before, 2 * row + 1),
              Counts.read(sums.summedCounts(), row));
      Counts.append(after, Math.min(count, 0));
      Counts.append(after, Math.max(count, 0));
      lastTaken = count < 0 || lastTaken == null ? HEADER : lastTaken;
    }
    int[] changed =
        IntStream.range(0, keys.size)
            .filter(key -> !before.isNull(key) || !after.isNull(key))
            .toArray();
    BytesVector changedKeys = new BytesVector();
    BytesVector counts = new BytesVector();
    changedKeys.select(keys, changed, changed.length);
    counts.select(after, changed, changed.length);
    state.put(table, changedKeys, counts);
  }

  /** Removes and returns the next changes, or null if there are none. */
  public @Nullable Page take(ShardWriter state) {
    Records stored = new Records();
    while (stored.size() == 0) {
      byte[] after = lastTaken;
      if (after == null) {
        return null;
      }
      var _ = state.scanPage(table, KeyRange.ALL, after, PAGE_ROWS, stored.keys, stored.values);
      // Rows may have come behind the last one that was taken.
      lastTaken = Arrays.equals(after, HEADER) ? null : HEADER;
    }
    BytesVector keys = stored.keys;
    byte mark = keys.data[keys.starts[0]];
    Records changes = new Records();
    Records gone = new Records();
    for (int row = 0; row < keys.size && keys.data[keys.starts[row]] == mark; row++) {
      changes.keys.add(keys.data, keys.starts[row] + 1, keys.lengths[row] - 1);
      changes.values.addFrom(stored.values, row);
      gone.keys.addFrom(keys, row);
      gone.values.addNull();
    }
    state.put(table, gone.keys, gone.values);
    lastTaken = gone.keys.bytes(gone.size() - 1);
    return new Page((mark - 1) % INPUTS, changes);
  }

  public void save(long nowMicros, ShardWriter state) {
    if (!existed && lastTaken == null) {
      return;
    }
    Records header = new Records();
    header.keys.add(HEADER);
    if (lastTaken == null) {
      header.values.addNull();
    } else {
      header.values.add(lastTaken);
    }
    state.put(table, header.keys, header.values);
    lag.note(existed, lastTaken != null, nowMicros, state);
  }
}
