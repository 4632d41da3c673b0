package io.tidemark.storage.shard;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.ScanOrder;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that differ between two epochs, as one of the two has them. While the undo log
 * reaches back to the earlier epoch, it names the keys that may differ. Otherwise all keys are
 * compared. Both ways give the same rows in the same order. It belongs to one thread.
 */
final class ChangeReader implements ShardReader {
  private final ShardState state;
  private final EpochState earlier;
  private final EpochState later;
  private final ShardReader shown;
  private final ShardReader other;
  private final Map<TableId, Optional<List<byte[]>>> touched = new HashMap<>();

  ChangeReader(ShardState state, EpochState earlier, EpochState later, boolean showsEarlier) {
    this.state = state;
    this.earlier = earlier;
    this.later = later;
    shown = state.reader(showsEarlier ? earlier : later);
    other = state.reader(showsEarlier ? later : earlier);
  }

  @Override
  public void get(TableId table, BytesVector keys, BytesVector values) {
    BytesVector mine = new BytesVector();
    BytesVector theirs = new BytesVector();
    shown.get(table, keys, mine);
    other.get(table, keys, theirs);
    for (int i = 0; i < keys.size; i++) {
      if (mine.isNull(i) || (!theirs.isNull(i) && same(mine, theirs, i))) {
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
    BytesVector candidates = new BytesVector();
    BytesVector found = new BytesVector();
    byte[] last = after;
    int count = 0;
    while (count < limit) {
      candidates.clear();
      addCandidates(table, range, last, limit, candidates);
      if (candidates.size == 0) {
        break;
      }
      found.clear();
      get(table, candidates, found);
      for (int i = 0; i < candidates.size && count < limit; i++) {
        if (!found.isNull(i)) {
          keys.addFrom(candidates, i);
          values.addFrom(found, i);
          count++;
        }
      }
      last = candidates.bytes(candidates.size - 1);
    }
    return count;
  }

  private void addCandidates(
      TableId table, KeyRange range, byte @Nullable [] after, int limit, BytesVector into) {
    List<byte[]> keys = touched.computeIfAbsent(table, this::touchedKeys).orElse(null);
    if (keys == null) {
      shown.scan(table, range, after, limit, into, new BytesVector());
      return;
    }
    int next = after == null ? -1 : Collections.binarySearch(keys, after, ScanOrder.of(table));
    for (next = next < 0 ? -next - 1 : next + 1; next < keys.size() && into.size < limit; next++) {
      byte[] key = keys.get(next);
      if (Arrays.compareUnsigned(key, range.from()) >= 0
          && (range.to() == null || Arrays.compareUnsigned(key, range.to()) < 0)) {
        into.add(key);
      }
    }
  }

  /** Returns the keys that were put between the epochs in scan order, if the undo log has them. */
  private Optional<List<byte[]>> touchedKeys(TableId table) {
    List<byte[]> keys = new ArrayList<>();
    UndoLog undo = state.tables.undo;
    synchronized (state.tables) {
      if (state.tables.isClosed() || earlier.number() < state.chain.horizon().number()) {
        return Optional.empty();
      }
      for (EpochState epoch : state.chain.between(earlier.number(), later.number())) {
        for (UndoRun run : epoch.runs) {
          if (run.table.id.equals(table)) {
            // Each key has just one entry that the earlier epoch sees.
            for (long position : undo.versionsIn(run, 0, earlier.mark, true)) {
              keys.add(Row.keyBytes(undo.entry(position)));
            }
          }
        }
      }
    }
    keys.sort(ScanOrder.of(table));
    return Optional.of(keys);
  }

  private static boolean same(BytesVector left, BytesVector right, int row) {
    return Arrays.equals(
        left.data,
        left.starts[row],
        left.starts[row] + left.lengths[row],
        right.data,
        right.starts[row],
        right.starts[row] + right.lengths[row]);
  }
}
