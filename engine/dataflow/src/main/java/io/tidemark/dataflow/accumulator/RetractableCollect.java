package io.tidemark.dataflow.accumulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Does for a view what {@link Collect} does for a query. Ties are in the order of their texts. */
final class RetractableCollect extends SliceAccumulator {
  private final boolean distinct;

  RetractableCollect(boolean distinct) {
    this.distinct = distinct;
  }

  @Override
  Slice choose(SortedItems items, Slice last) {
    List<byte[]> all = new ArrayList<>();
    long bytes = 0;
    for (var walk = items.walk(FIRST, false); walk.hasNext(); ) {
      Map.Entry<byte[], Long> next = walk.next();
      if (distinct && !all.isEmpty() && Collect.compareKeys(all.getLast(), next.getKey()) == 0) {
        continue;
      }
      for (long copies = distinct ? 1 : next.getValue(); copies > 0; copies--) {
        all.add(next.getKey());
        bytes += next.getKey().length;
        if (bytes > MAX_SLICE_BYTES) {
          return new Slice(last.rows(), 0, List.of());
        }
      }
    }
    return new Slice(last.rows(), 0, all);
  }
}
