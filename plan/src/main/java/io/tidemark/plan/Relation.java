package io.tidemark.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * An entry of the catalog. A system relation's name starts with its schema: {@code tidemark.nodes}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Relation {
  RelationId id();

  String name();

  List<Column> columns();

  default List<SqlType> types() {
    return columns().stream().map(Column::type).toList();
  }

  /**
   * A replayable stream.
   *
   * @param primaryKey the key columns of an upsert source; empty for a stream that only appends
   */
  record Source(
      RelationId id,
      String name,
      List<Column> columns,
      List<Integer> primaryKey,
      Map<String, String> options,
      boolean paused)
      implements Relation {}

  /** A table that users write. */
  record Table(
      RelationId id,
      String name,
      List<Column> columns,
      List<Integer> primaryKey,
      List<Integer> notNull)
      implements Relation {}

  /**
   * A materialized view.
   *
   * @param sql the query as the user wrote it
   * @param building true while it catches up with history; until then queries do not see it
   */
  record View(
      RelationId id,
      String name,
      List<Column> columns,
      String sql,
      Rel plan,
      Map<String, String> options,
      boolean building)
      implements Relation {
    /** Returns the relations that the plan reads. */
    public SortedSet<RelationId> reads() {
      SortedSet<RelationId> found = new TreeSet<>();
      collectScans(plan, found);
      return found;
    }

    private static void collectScans(Rel rel, Set<RelationId> found) {
      if (rel instanceof Rel.Scan scan) {
        found.add(scan.relation());
      }
      rel.inputs().forEach(input -> collectScans(input, found));
    }
  }

  /** A system table that is not stored in shards. The gateway supplies its rows. */
  record Virtual(RelationId id, String name, List<Column> columns) implements Relation {}
}
