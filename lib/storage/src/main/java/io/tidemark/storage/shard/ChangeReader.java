package io.tidemark.storage.shard;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.runs.SortedRuns;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowPage;
import io.tidemark.storage.table.ScanOrder;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.RowOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that differ between two epochs, as one of the two has them. While the undo log
 * reaches back to the earlier epoch, it names the keys that may differ. Otherwise all keys are
 * compared. Both ways give the same rows in the same order. It belongs to one thread.
 */
final class ChangeReader implements ShardReader {
  /** Each page of a scan lists them again on the heap, so with more all keys are compared. */
  private static final int MAX_TOUCHED_KEYS = 200_000;

  /** Nothing is known of the rows' size until they have been read. */
  private static final int KEYS_PER_GET = 16;

  private final ShardState state;
  private final boolean isOneChain;
  private final EpochState earlier;
  private final EpochState later;
  private final ShardReader shown;
  private final ShardReader other;
  private final Map<TableId, Optional<List<byte[]>>> touched = new HashMap<>();
  private final BytesVector myKeys = new BytesVector();
  private final BytesVector myValues = new BytesVector();
  private final BytesVector theirKeys = new BytesVector();
  private final BytesVector theirValues = new BytesVector();

  ChangeReader(
      ShardState earlierState,
      EpochState earlier,
      ShardState state,
      EpochState later,
      boolean showsEarlier) {
    isOneChain = earlierState == state;
    this.state = state;
    this.earlier = earlier;
    this.later = later;
    ShardReader before = new EpochReader(earlierState.tables, earlier, true);
    ShardReader after = new EpochReader(state.tables, later, true);
    shown = showsEarlier ? before : after;
    other = showsEarlier ? after : before;
  }

  @Override
  public void get(TableId table, BytesVector keys, BytesVector values) {
    BytesVector mine = new BytesVector();
    BytesVector theirs = new BytesVector();
    shown.get(table, keys, mine);
    other.get(table, keys, theirs);
    for (int i = 0; i < keys.size; i++) {
      if (mine.isNull(i) || (!theirs.isNull(i) && same(mine, i, theirs, i))) {
        values.addNull();
      } else {
        values.addFrom(mine, i);
      }
    }
  }

  @Override
  public int scan(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    BytesVector someKeys = new BytesVector();
    BytesVector someValues = new BytesVector();
    byte[] last = after;
    int count = 0;
    do {
      last = stride(table, range, last, RowPage.MAX_ROWS, someKeys, someValues).lastKey();
      for (int i = 0; i < someKeys.size && count < limit; i++, count++) {
        keys.addFrom(someKeys, i);
        values.addFrom(someValues, i);
      }
    } while (last != null && count < limit);
    return count;
  }

  @Override
  public Stride stride(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    if (table.inRuns()) {
      return new SortedRuns.Comparison(shown, other, this)
          .stride(table, range, after, limit, keys, values);
    }
    keys.clear();
    values.clear();
    List<byte[]> known = touched.computeIfAbsent(table, this::touchedKeys).orElse(null);
    if (known == null) {
      return comparePages(table, range, after, limit, keys, values);
    }
    int found = after == null ? -1 : Collections.binarySearch(known, after, ScanOrder.of(table));
    int first = found < 0 ? -found - 1 : found + 1;
    int end = first + Math.min(limit, known.size() - first);
    int next = first;
    while (next < end && keys.used + values.used < RowPage.MAX_BYTES) {
      List<byte[]> some = known.subList(next, Math.min(end, next + KEYS_PER_GET));
      addChanged(table, range, some, keys, values);
      next += some.size();
    }
    return new Stride(next < known.size() ? known.get(next - 1) : null, next - first);
  }

  private void addChanged(
      TableId table, KeyRange range, List<byte[]> some, BytesVector keys, BytesVector values) {
    BytesVector candidates = new BytesVector();
    for (byte[] key : some) {
      if (Arrays.compareUnsigned(key, range.from()) >= 0
          && (range.to() == null || Arrays.compareUnsigned(key, range.to()) < 0)) {
        candidates.add(key);
      }
    }
    BytesVector found = new BytesVector();
    get(table, candidates, found);
    for (int i = 0; i < candidates.size; i++) {
      if (!found.isNull(i)) {
        keys.addFrom(candidates, i);
        values.addFrom(found, i);
      }
    }
  }

  /** Merges one page of each epoch, as far as both are known. */
  private Stride comparePages(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    boolean moreMine = shown.scanPage(table, range, after, limit, myKeys, myValues);
    byte[] last = moreMine ? myKeys.bytes(myKeys.size - 1) : null;
    // A scan of the other epoch would pass over all later rows that it lacks, for every page.
    if (!table.ordered()) {
      return lookUpPage(table, last, keys, values);
    }
    KeyRange covered =
        last == null ? range : new KeyRange(range.from(), Arrays.copyOf(last, last.length + 1));
    boolean moreTheirs = other.scanPage(table, covered, after, limit, theirKeys, theirValues);
    Comparator<byte[]> order = ScanOrder.of(table);
    int theirs = 0;
    for (int mine = 0; mine < myKeys.size; mine++) {
      while (theirs < theirKeys.size
          && !same(myKeys, mine, theirKeys, theirs)
          && order.compare(theirKeys.bytes(theirs), myKeys.bytes(mine)) < 0) {
        theirs++;
      }
      if (theirs == theirKeys.size && moreTheirs) {
        return new Stride(theirKeys.bytes(theirs - 1), theirs);
      }
      boolean isInBoth = theirs < theirKeys.size && same(myKeys, mine, theirKeys, theirs);
      if (!isInBoth || !same(myValues, mine, theirValues, theirs)) {
        keys.addFrom(myKeys, mine);
        values.addFrom(myValues, mine);
      }
      theirs += isInBoth ? 1 : 0;
    }
    return new Stride(last, myKeys.size);
  }

  /** Compares the shown epoch's page key by key, since its table has no ranges. */
  private Stride lookUpPage(
      TableId table, byte @Nullable [] last, BytesVector keys, BytesVector values) {
    for (int first = 0; first < myKeys.size; first += KEYS_PER_GET) {
      int end = Math.min(myKeys.size, first + KEYS_PER_GET);
      theirKeys.clear();
      theirValues.clear();
      IntStream.range(first, end).forEach(row -> theirKeys.addFrom(myKeys, row));
      other.get(table, theirKeys, theirValues);
      for (int row = first; row < end; row++) {
        if (theirValues.isNull(row - first) || !same(myValues, row, theirValues, row - first)) {
          keys.addFrom(myKeys, row);
          values.addFrom(myValues, row);
        }
      }
    }
    return new Stride(last, myKeys.size);
  }

  /** Returns the keys that were put between the epochs in scan order, if the undo log has them. */
  private Optional<List<byte[]>> touchedKeys(TableId table) {
    List<byte[]> keys = new ArrayList<>();
    UndoLog undo = state.tables.undo;
    synchronized (state.tables) {
      if (!isOneChain
          || state.tables.isClosed()
          || earlier.number() < state.chain.horizon().number()) {
        return Optional.empty();
      }
      for (EpochState epoch : state.chain.between(earlier.number(), later.number())) {
        for (UndoRun run : epoch.runs) {
          if (run.table.id.equals(table)) {
            // Each key has just one entry that the earlier epoch sees.
            for (long position : undo.versionsIn(run, 0, earlier.mark, true)) {
              if (keys.size() == MAX_TOUCHED_KEYS) {
                return Optional.empty();
              }
              keys.add(Row.keyBytes(undo.entry(position)));
            }
          }
        }
      }
    }
    keys.sort(ScanOrder.of(table));
    return Optional.of(keys);
  }

  private static boolean same(BytesVector left, int leftRow, BytesVector right, int rightRow) {
    return RowOrder.compareBytes(left, leftRow, right, rightRow) == 0;
  }
}
