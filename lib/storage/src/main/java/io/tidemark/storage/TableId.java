package io.tidemark.storage;

import io.tidemark.types.RelationId;
import org.jspecify.annotations.Nullable;

/**
 * One table of a shard: a map from byte keys to byte values.
 *
 * @param part tells apart the tables that one relation keeps, such as its operators' state
 * @param ordered whether scans go by key order and can be limited to a range, which costs more for
 *     each key that is added or removed
 * @param inRuns whether it is an ordered table of counted rows that is kept as sorted runs. Such a
 *     table is read as any other, but it is stored and written as its {@link #pages} and its {@link
 *     #longRows}.
 */
public record TableId(RelationId relation, int part, boolean ordered, boolean inRuns) {
  public TableId(RelationId relation, int part, boolean ordered) {
    this(relation, part, ordered, false);
  }

  /** Returns the table that has the same place, and is kept as sorted runs. */
  public TableId asRuns() {
    return new TableId(relation, part, true, true);
  }

  /** Returns where a table in runs keeps those. */
  public TableId pages() {
    return new TableId(relation, part, false);
  }

  /** Returns where a table in runs keeps the rows that are too long for them. */
  public TableId longRows() {
    return new TableId(relation, part, true);
  }

  // Written out, since every read of a shard calls them and a record's own are seldom inlined.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableId that
        && relation.value() == that.relation.value()
        && part == that.part
        && ordered == that.ordered
        && inRuns == that.inRuns;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * relation.value() + part) + Boolean.hashCode(ordered);
  }
}
