package io.tidemark.plan.catalog;

import io.tidemark.plan.Rel;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;

/** The relations that every catalog has. Their ids lie below {@link Catalog#FIRST_USER_ID}. */
public final class SystemRelations {
  private static final List<Column> REJECTION_COLUMNS =
      List.of(
          new Column("source", SqlType.TEXT),
          new Column("partition_id", SqlType.INTEGER),
          new Column("event_offset", SqlType.BIGINT),
          new Column("reason", SqlType.TEXT),
          new Column("payload", SqlType.TEXT));

  /** The stream into which workers put the events that they cannot read. It has no connector. */
  public static final Relation.Source REJECTIONS =
      new Relation.Source(
          new RelationId(1),
          RelationHeader.inTidemark("rejections"),
          REJECTION_COLUMNS,
          List.of(),
          Map.of(),
          false);

  public static final Relation.View REJECTED_EVENTS =
      new Relation.View(
          new RelationId(2),
          RelationHeader.inTidemark("rejected_events"),
          REJECTION_COLUMNS,
          "SELECT * FROM tidemark.rejections",
          new Rel.Scan(REJECTIONS.id(), REJECTIONS.types()),
          Map.of(),
          false);

  public static final Relation.Virtual SOURCE_OFFSETS =
      new Relation.Virtual(
          new RelationId(3),
          RelationHeader.inTidemark("source_offsets"),
          List.of(
              new Column("source", SqlType.TEXT),
              new Column("partition_id", SqlType.INTEGER),
              new Column("next_offset", SqlType.BIGINT)));

  public static final Relation.Virtual NODES =
      new Relation.Virtual(
          new RelationId(4),
          RelationHeader.inTidemark("nodes"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("roles", SqlType.TEXT),
              new Column("state", SqlType.TEXT),
              new Column("is_leader", SqlType.BOOLEAN),
              new Column("shards_led", SqlType.INTEGER),
              new Column("copies_in_sync", SqlType.INTEGER),
              new Column("detail", SqlType.TEXT),
              new Column("release", SqlType.TEXT)));

  public static final Relation.Virtual SOURCES =
      new Relation.Virtual(
          new RelationId(5),
          RelationHeader.inTidemark("sources"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("state", SqlType.TEXT),
              new Column("lag_events", SqlType.BIGINT),
              new Column("error", SqlType.TEXT),
              new Column("watermark", SqlType.TIMESTAMPTZ)));

  public static final Relation.Virtual SINKS =
      new Relation.Virtual(
          new RelationId(6),
          RelationHeader.inTidemark("sinks"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("state", SqlType.TEXT),
              new Column("sent_epoch", SqlType.BIGINT),
              new Column("backlog_bytes", SqlType.BIGINT),
              new Column("error", SqlType.TEXT),
              new Column("age", SqlType.INTERVAL)));

  public static final Relation.Virtual BACKUPS =
      new Relation.Virtual(
          new RelationId(7),
          RelationHeader.inTidemark("backups"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("state", SqlType.TEXT),
              new Column("oldest_epoch", SqlType.BIGINT),
              new Column("newest_epoch", SqlType.BIGINT),
              new Column("newest_time", SqlType.TIMESTAMPTZ),
              new Column("error", SqlType.TEXT),
              new Column("oldest_time", SqlType.TIMESTAMPTZ),
              new Column("age", SqlType.INTERVAL)));

  public static final Relation.Virtual ARCHIVES =
      new Relation.Virtual(
          new RelationId(80),
          RelationHeader.inTidemark("archives"),
          List.of(
              new Column("source", SqlType.TEXT),
              new Column("state", SqlType.TEXT),
              new Column("bytes", SqlType.BIGINT),
              new Column("error", SqlType.TEXT),
              new Column("age", SqlType.INTERVAL)));

  public static final Relation.Virtual ARCHIVE_OFFSETS =
      new Relation.Virtual(
          new RelationId(81),
          RelationHeader.inTidemark("archive_offsets"),
          List.of(
              new Column("source", SqlType.TEXT),
              new Column("partition_id", SqlType.INTEGER),
              new Column("first_offset", SqlType.BIGINT),
              new Column("next_offset", SqlType.BIGINT)));

  public static final Relation.Virtual PROGRESS =
      new Relation.Virtual(
          new RelationId(20),
          RelationHeader.inTidemark("progress"),
          List.of(
              new Column("node", SqlType.TEXT),
              new Column("holds_epoch_back", SqlType.BOOLEAN),
              new Column("activity", SqlType.TEXT),
              new Column("shard", SqlType.INTEGER),
              new Column("operator", SqlType.TEXT),
              new Column("waiting_for", SqlType.TEXT),
              new Column("busy_percent", SqlType.INTEGER),
              new Column("weight", SqlType.INTEGER),
              new Column("hot_shards", SqlType.TEXT)));

  public static final Relation.Virtual DECISIONS =
      new Relation.Virtual(
          new RelationId(23),
          RelationHeader.inTidemark("decisions"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("node", SqlType.TEXT),
              new Column("value", SqlType.BIGINT)));

  public static final Relation.Virtual STORAGE =
      new Relation.Virtual(
          new RelationId(21),
          RelationHeader.inTidemark("storage"),
          List.of(
              new Column("node", SqlType.TEXT),
              new Column("relation", SqlType.TEXT),
              new Column("purpose", SqlType.TEXT),
              new Column("memory_bytes", SqlType.BIGINT),
              new Column("disk_bytes", SqlType.BIGINT)));

  public static final Relation.Virtual PINS =
      new Relation.Virtual(
          new RelationId(22),
          RelationHeader.inTidemark("pins"),
          List.of(new Column("epoch", SqlType.BIGINT), new Column("holder", SqlType.TEXT)));

  public static final Relation.Virtual BUILDS =
      new Relation.Virtual(
          new RelationId(30),
          RelationHeader.inTidemark("builds"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("part_of", SqlType.TEXT),
              new Column("progress", SqlType.DOUBLE),
              new Column("events_left", SqlType.BIGINT),
              new Column("shards_left", SqlType.BIGINT),
              new Column("time_left", SqlType.INTERVAL),
              new Column("waits_for", SqlType.TEXT)));

  public static final Relation.Virtual RELATIONS =
      new Relation.Virtual(
          new RelationId(43),
          RelationHeader.inTidemark("relations"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("kind", SqlType.TEXT),
              new Column("staleness", SqlType.INTERVAL),
              new Column("time_zone", SqlType.TEXT),
              new Column("suspended", SqlType.TEXT),
              new Column("state", SqlType.TEXT),
              new Column("priority", SqlType.TEXT)));

  public static final Relation.Virtual DEPENDENCIES =
      new Relation.Virtual(
          new RelationId(41),
          RelationHeader.inTidemark("dependencies"),
          List.of(new Column("relation", SqlType.TEXT), new Column("input", SqlType.TEXT)));

  public static final Relation.Virtual MARKS =
      new Relation.Virtual(
          new RelationId(47),
          RelationHeader.inTidemark("marks"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("kind", SqlType.TEXT),
              new Column("cause", SqlType.TEXT),
              new Column("remedy", SqlType.TEXT)));

  public static final Relation.Virtual USERS =
      new Relation.Virtual(
          new RelationId(42),
          RelationHeader.inTidemark("users"),
          List.of(
              new Column("name", SqlType.TEXT), new Column("is_administrator", SqlType.BOOLEAN)));

  public static final Relation.Virtual VIEW_OFFSETS =
      new Relation.Virtual(
          new RelationId(50),
          RelationHeader.inTidemark("view_offsets"),
          List.of(
              new Column("view", SqlType.TEXT),
              new Column("source", SqlType.TEXT),
              new Column("partition_id", SqlType.INTEGER),
              new Column("first_offset", SqlType.BIGINT)));

  public static final Relation.Virtual SOURCE_GAPS =
      new Relation.Virtual(
          new RelationId(51),
          RelationHeader.inTidemark("source_gaps"),
          List.of(
              new Column("source", SqlType.TEXT),
              new Column("partition_id", SqlType.INTEGER),
              new Column("from_offset", SqlType.BIGINT),
              new Column("to_offset", SqlType.BIGINT)));

  public static final Relation.Virtual SESSIONS =
      new Relation.Virtual(
          new RelationId(60),
          RelationHeader.inTidemark("sessions"),
          List.of(
              new Column("gateway", SqlType.TEXT),
              new Column("pid", SqlType.INTEGER),
              new Column("usename", SqlType.TEXT),
              new Column("application_name", SqlType.TEXT),
              new Column("client_addr", SqlType.TEXT),
              new Column("client_port", SqlType.INTEGER),
              new Column("backend_start", SqlType.TIMESTAMPTZ),
              new Column("xact_start", SqlType.TIMESTAMPTZ),
              new Column("query_start", SqlType.TIMESTAMPTZ),
              new Column("state_change", SqlType.TIMESTAMPTZ),
              new Column("state", SqlType.TEXT),
              new Column("epoch", SqlType.BIGINT),
              new Column("query", SqlType.TEXT)));

  public static final Relation.Virtual FAILURES =
      new Relation.Virtual(
          new RelationId(71),
          RelationHeader.inTidemark("failures"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("rejected_events", SqlType.BIGINT),
              new Column("failing_rows", SqlType.BIGINT),
              new Column("skipped_rows", SqlType.BIGINT),
              new Column("late_events", SqlType.BIGINT)));

  public static final Relation.Virtual VIEW_COSTS =
      new Relation.Virtual(
          new RelationId(24),
          RelationHeader.inTidemark("view_costs"),
          List.of(
              new Column("name", SqlType.TEXT),
              new Column("cpu_seconds", SqlType.DOUBLE),
              new Column("rows_in", SqlType.BIGINT),
              new Column("rows_out", SqlType.BIGINT),
              new Column("memory_bytes", SqlType.BIGINT),
              new Column("disk_bytes", SqlType.BIGINT)));

  public static final Relation.Virtual INCIDENTS =
      new Relation.Virtual(
          new RelationId(25),
          RelationHeader.inTidemark("incidents"),
          List.of(
              new Column("started_at", SqlType.TIMESTAMPTZ),
              new Column("ended_at", SqlType.TIMESTAMPTZ),
              new Column("kind", SqlType.TEXT),
              new Column("subject", SqlType.TEXT),
              new Column("cause", SqlType.TEXT)));

  public static final Relation.Virtual FRESHNESS =
      new Relation.Virtual(
          new RelationId(26),
          RelationHeader.inTidemark("freshness"),
          List.of(
              new Column("started_at", SqlType.TIMESTAMPTZ),
              new Column("staleness", SqlType.INTERVAL)));

  public static final Relation.Virtual EPOCH_STEPS =
      new Relation.Virtual(
          new RelationId(27),
          RelationHeader.inTidemark("epoch_steps"),
          List.of(
              new Column("epoch", SqlType.BIGINT),
              new Column("step", SqlType.TEXT),
              new Column("median_millis", SqlType.DOUBLE),
              new Column("last_millis", SqlType.DOUBLE),
              new Column("last_node", SqlType.TEXT)));

  public static final Relation.Virtual AUDIT_LOG =
      new Relation.Virtual(
          new RelationId(90),
          RelationHeader.inTidemark("audit_log"),
          List.of(
              new Column("at", SqlType.TIMESTAMPTZ),
              new Column("user_name", SqlType.TEXT),
              new Column("client", SqlType.TEXT),
              new Column("action", SqlType.TEXT),
              new Column("object", SqlType.TEXT),
              new Column("outcome", SqlType.TEXT)));

  public static final List<Relation> ALL =
      List.of(
          REJECTIONS,
          REJECTED_EVENTS,
          SOURCE_OFFSETS,
          NODES,
          SOURCES,
          SINKS,
          BACKUPS,
          ARCHIVES,
          ARCHIVE_OFFSETS,
          PROGRESS,
          DECISIONS,
          STORAGE,
          PINS,
          BUILDS,
          RELATIONS,
          DEPENDENCIES,
          MARKS,
          AUDIT_LOG,
          USERS,
          VIEW_OFFSETS,
          SOURCE_GAPS,
          FAILURES,
          SESSIONS,
          VIEW_COSTS,
          INCIDENTS,
          FRESHNESS,
          EPOCH_STEPS,
          LateEvents.OF_ALL_SOURCES,
          SkippedRows.OF_ALL_VIEWS);

  private SystemRelations() {}
}
