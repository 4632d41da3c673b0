package io.tidemark.checker.model;

import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Reload;
import io.tidemark.checker.schema.Schema;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The table that is reloaded, computed from its version. */
public final class Bulk {
  private Bulk() {}

  /** Returns the sorted answer to any of {@link Query#reloaded} but the mark. */
  public static long[][] answer(Query query, long version) {
    LongStream ids = LongStream.range(0, Reload.ROWS);
    return switch (query) {
      case BULK ->
          new long[][] {{version, Reload.ROWS, ids.map(id -> Reload.amount(id, version)).sum()}};
      case BULK_BY_KEYS -> rows(ids.filter(id -> id % Reload.STRIDE == 0), version);
      case BULK_BY_INDEX -> rows(ids.filter(id -> Reload.amount(id, version) == 0), version);
      case BULK_GROUPS -> groups(version);
      default -> throw new IllegalArgumentException(query + " does not read the large table");
    };
  }

  private static long[][] rows(LongStream ids, long version) {
    return ids.mapToObj(id -> new long[] {version, id, Reload.amount(id, version)})
        .toArray(long[][]::new);
  }

  /** Each row unnests to two lines: its amount and its version. */
  private static long[][] groups(long version) {
    long[][] groups = new long[Schema.GROUPS][];
    Arrays.setAll(groups, group -> new long[] {version, group, 0, 0});
    for (int id = 0; id < Reload.ROWS; id++) {
      groups[id % Schema.GROUPS][2] += 2;
      groups[id % Schema.GROUPS][3] += Reload.amount(id, version) + version;
    }
    return groups;
  }
}
