package io.tidemark.checker.model;

import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The upsert source's rows, and the view over them. */
final class Upserts {
  private final int keys;
  private final Map<Integer, Long> serials = new HashMap<>();

  Upserts(int keys) {
    this.keys = keys;
  }

  void apply(long serial) {
    int key = Events.upsertKey(serial, keys);
    if (Events.deletes(serial)) {
      serials.remove(key);
    } else {
      serials.put(key, serial);
    }
  }

  List<long[]> rows() {
    return serials.entrySet().stream()
        .map(row -> new long[] {row.getKey(), row.getValue(), Events.amount(row.getValue())})
        .toList();
  }

  List<long[]> groups() {
    Map<Long, long[]> groups = new HashMap<>();
    for (long[] row : rows()) {
      long[] group =
          groups.computeIfAbsent(row[0] % Schema.GROUPS, g -> new long[] {g, 0, 0, Long.MAX_VALUE});
      group[1]++;
      group[2] += row[2];
      group[3] = Math.min(group[3], row[1]);
    }
    return List.copyOf(groups.values());
  }
}
