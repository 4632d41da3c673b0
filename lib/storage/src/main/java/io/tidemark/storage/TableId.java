package io.tidemark.storage;

import io.tidemark.types.RelationId;
import org.jspecify.annotations.Nullable;

/**
 * One table of a shard: a map from byte keys to byte values.
 *
 * @param part tells apart the tables that one relation keeps, such as its operators' state
 * @param ordered whether scans go by key order and can be limited to a range, which costs more for
 *     each key that is added or removed
 */
public record TableId(RelationId relation, int part, boolean ordered) {
  // Written out, since every read of a shard calls them and a record's own are seldom inlined.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableId that
        && relation.value() == that.relation.value()
        && part == that.part
        && ordered == that.ordered;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * relation.value() + part) + Boolean.hashCode(ordered);
  }
}
