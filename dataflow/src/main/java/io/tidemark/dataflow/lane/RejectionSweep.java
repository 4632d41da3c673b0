package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.layout.Chunks;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Deletes the rejected events of dropped sources, in the first epoch that lacks the source. Rows
 * have only a source's name, so a shard with rows also stores the ids that the names stood for.
 */
final class RejectionSweep {
  private static final int PAGE_CHUNKS = 64;

  private final List<Relation> sources;
  private final String ids;
  private final BytesVector idsKey = new BytesVector();
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();

  RejectionSweep(Catalog catalog) {
    sources = catalog.userRelations().stream().filter(Relation.Source.class::isInstance).toList();
    ids = sources.stream().map(RejectionSweep::idOf).collect(Collectors.joining(","));
    idsKey.add("sources");
  }

  /** Brings a shard's rejected events in line with the catalog, before any are added to them. */
  void run(Node.Appending rejections, ShardWriter state, boolean adding) {
    keys.clear();
    values.clear();
    state.get(rejections.counter(), idsKey, values);
    String stored = values.isNull(0) ? null : values.text(0);
    if (ids.equals(stored) || (stored == null && !adding && isEmpty(rejections.table(), state))) {
      return;
    }
    List<String> known = List.of((stored == null ? ids : stored).split(",", -1));
    Set<String> kept =
        sources.stream()
            .filter(source -> known.contains(idOf(source)))
            .map(Relation::name)
            .collect(Collectors.toSet());
    if (stored == null || kept.size() < known.size()) {
      retain(kept, rejections, state);
    }
    values.clear();
    values.add(ids);
    state.put(rejections.counter(), idsKey, values);
  }

  private boolean isEmpty(TableId table, ShardWriter state) {
    values.clear();
    return state.scan(table, KeyRange.ALL, null, 1, keys, values) == 0;
  }

  private static void retain(Set<String> names, Node.Appending rejections, ShardWriter state) {
    Chunks format = new Chunks(rejections.input().types(), rejections.input().key());
    byte[] after = null;
    do {
      BytesVector keys = new BytesVector();
      BytesVector chunks = new BytesVector();
      int count = state.scan(rejections.table(), KeyRange.ALL, after, PAGE_CHUNKS, keys, chunks);
      after = count == PAGE_CHUNKS ? keys.bytes(count - 1) : null;
      BytesVector changedKeys = new BytesVector();
      BytesVector changedChunks = new BytesVector();
      format.retain(names, keys, chunks, changedKeys, changedChunks);
      if (changedKeys.size > 0) {
        state.put(rejections.table(), changedKeys, changedChunks);
      }
    } while (after != null);
  }

  private static String idOf(Relation source) {
    return Integer.toString(source.id().value());
  }
}
