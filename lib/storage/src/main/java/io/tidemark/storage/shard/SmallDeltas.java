package io.tidemark.storage.shard;

import io.tidemark.storage.format.Input;
import io.tidemark.storage.table.RowMap;
import io.tidemark.storage.table.ScatteredProbes;
import java.util.Arrays;

/** Fetches the rows of all runs of a small delta together, so that their cache misses overlap. */
final class SmallDeltas {
  static final int MAX_BYTES = 3000;
  private static final int MAX_KEYS = 128;
  private static final ThreadLocal<SmallDeltas> OF_THREAD = ThreadLocal.withInitial(SmallDeltas::new);

  private final RowMap[] maps = new RowMap[MAX_KEYS];
  private final int[] starts = new int[MAX_KEYS];
  private final int[] lengths = new int[MAX_KEYS];
  private final int[] hashes = new int[MAX_KEYS];
  private final long[] places = new long[2 * MAX_KEYS];

  static void prefetch(Tables tables, Input in) {
    int start = in.position();
    OF_THREAD.get().fetch(tables, in);
    in.seek(start);
  }

  private void fetch(Tables tables, Input in) {
    int size = 0;
    while (in.hasMore()) {
      Table table = tables.find(in.table());
      int count = in.smallNumber();
      if (table == null || size + count > MAX_KEYS) {
        break;
      }
      for (int i = 0; i < count; i++, size++) {
        maps[size] = table.rows;
        lengths[size] = in.smallNumber();
        starts[size] = in.position();
        in.seek(starts[size] + lengths[size]);
      }
      for (int i = 0; i < count; i++) {
        var _ = OpenEpoch.skipChange(in);
      }
    }
    ScatteredProbes.prefetch(maps, in.array(), starts, lengths, size, hashes, places);
    Arrays.fill(maps, 0, size, null);
  }
}
