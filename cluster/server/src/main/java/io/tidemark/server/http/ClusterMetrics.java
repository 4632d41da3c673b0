package io.tidemark.server.http;

import static io.tidemark.plan.catalog.SystemRelations.ARCHIVES;
import static io.tidemark.plan.catalog.SystemRelations.BACKUPS;
import static io.tidemark.plan.catalog.SystemRelations.BUILDS;
import static io.tidemark.plan.catalog.SystemRelations.DECISIONS;
import static io.tidemark.plan.catalog.SystemRelations.INCIDENTS;
import static io.tidemark.plan.catalog.SystemRelations.NODES;
import static io.tidemark.plan.catalog.SystemRelations.PINS;
import static io.tidemark.plan.catalog.SystemRelations.PROGRESS;
import static io.tidemark.plan.catalog.SystemRelations.RELATIONS;
import static io.tidemark.plan.catalog.SystemRelations.SINKS;
import static io.tidemark.plan.catalog.SystemRelations.SOURCES;
import static io.tidemark.plan.catalog.SystemRelations.SOURCE_OFFSETS;
import static io.tidemark.plan.catalog.SystemRelations.STORAGE;
import static io.tidemark.plan.catalog.SystemRelations.VIEW_COSTS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The system tables as gauges. Those that no leading coordinator supplies in time are left out. */
final class ClusterMetrics {
  private static final int PATIENCE_SECONDS = 2;
  private static final List<Sum> SUMS =
      List.of(
          new Sum(
              "staleness_seconds",
              "How far a relation trails its sources.",
              RELATIONS,
              "staleness",
              "name",
              "kind"),
          new Sum(
              "source_offsets",
              "The sum of a source's committed offsets.",
              SOURCE_OFFSETS,
              "next_offset",
              "source"),
          new Sum(
              "source_lag_events", "Events that wait in a source.", SOURCES, "lag_events", "name"),
          new Sum(
              "rejected_events",
              "Events that a source has rejected.",
              SystemRelations.FAILURES,
              "rejected_events",
              "name"),
          new Sum(
              "late_events",
              "Events that came after their watermark.",
              SystemRelations.FAILURES,
              "late_events",
              "name"),
          new Sum(
              "failing_rows",
              "Rows that fail reads of a view.",
              SystemRelations.FAILURES,
              "failing_rows",
              "name"),
          new Sum(
              "skipped_rows",
              "Rows that a view goes without.",
              SystemRelations.FAILURES,
              "skipped_rows",
              "name"),
          new Sum(
              "suspended", "1 for each view that is suspended.", RELATIONS, "suspended", "name"),
          new Sum(
              "relation_state", "1 for each relation's state.", RELATIONS, null, "name", "state"),
          new Sum("source_state", "1 for each source's state.", SOURCES, null, "name", "state"),
          new Sum("sink_state", "1 for each sink's state.", SINKS, null, "name", "state"),
          new Sum(
              "sink_sent_epoch",
              "The epoch up to which a sink has sent all changes.",
              SINKS,
              "sent_epoch",
              "name"),
          new Sum(
              "sink_backlog_bytes",
              "Changes that a sink has yet to send.",
              SINKS,
              "backlog_bytes",
              "name"),
          new Sum("backup_state", "1 for each backup's state.", BACKUPS, null, "name", "state"),
          new Sum(
              "backup_age_seconds",
              "How much a restore from a backup would lose.",
              BACKUPS,
              "age",
              "name"),
          new Sum(
              "archive_state", "1 for each archive's state.", ARCHIVES, null, "source", "state"),
          new Sum(
              "archive_age_seconds",
              "For how long a committed event has waited for its archive.",
              ARCHIVES,
              "age",
              "source"),
          new Sum("archive_bytes", "The size of a source's archive.", ARCHIVES, "bytes", "source"),
          new Sum("node_state", "1 for each node's state.", NODES, null, "name", "state"),
          new Sum("shards_led", "Shards that a node leads.", NODES, "shards_led", "name"),
          new Sum(
              "copies_in_sync",
              "A node's copies that are in sync.",
              NODES,
              "copies_in_sync",
              "name"),
          new Sum(
              "busy_percent",
              "The share of their time that a worker's lanes work.",
              PROGRESS,
              "busy_percent",
              "node"),
          new Sum(
              "holds_epoch_back",
              "1 for a worker that the next commit waits for.",
              PROGRESS,
              "holds_epoch_back",
              "node"),
          new Sum(
              "decision",
              "What the leader has decided about load and failures.",
              DECISIONS,
              "value",
              "name",
              "node"),
          new Sum(
              "memory_bytes",
              "Memory that a worker's store holds.",
              STORAGE,
              "memory_bytes",
              "node",
              "purpose"),
          new Sum(
              "disk_bytes",
              "Files that a worker's store holds.",
              STORAGE,
              "disk_bytes",
              "node",
              "purpose"),
          new Sum(
              "view_cpu_seconds",
              "CPU time that a view's operators have taken.",
              VIEW_COSTS,
              "cpu_seconds",
              "name"),
          new Sum("view_rows_in", "Rows that a view has read.", VIEW_COSTS, "rows_in", "name"),
          new Sum("view_rows_out", "Rows that a view has written.", VIEW_COSTS, "rows_out", "name"),
          new Sum(
              "view_memory_bytes",
              "Memory that all copies of a view's state hold.",
              VIEW_COSTS,
              "memory_bytes",
              "name"),
          new Sum(
              "view_disk_bytes",
              "Files that all copies of a view's state hold.",
              VIEW_COSTS,
              "disk_bytes",
              "name"),
          new Sum("incidents", "Incidents of the last day.", INCIDENTS, null, "kind"),
          new Sum(
              "open_incidents",
              "1 for each incident that has not ended.",
              INCIDENTS,
              null,
              List.of("kind", "subject"),
              "ended_at"),
          new Sum("pins", "Older epochs that are kept.", PINS, null, "holder"),
          new Sum(
              "build_progress", "A new view's progress, from 0 to 1.", BUILDS, "progress", "name"));

  private ClusterMetrics() {}

  static List<GaugeSnapshot> of(Cluster cluster) {
    Snapshot snapshot;
    try {
      // A resting cluster's newest epoch is seconds old, although no event waits.
      snapshot =
          cluster
              .confirmed(Runnable::run)
              .exceptionally(_ -> cluster.newest())
              .completeOnTimeout(cluster.newest(), 1, TimeUnit.SECONDS)
              .join();
    } catch (SqlException starting) {
      return List.of();
    }
    Map<Relation.Virtual, CompletableFuture<Optional<Batch>>> tables = new HashMap<>();
    List<CompletableFuture<Optional<GaugeSnapshot>>> pending = new ArrayList<>();
    for (Sum sum : SUMS) {
      pending.add(
          tables
              .computeIfAbsent(sum.table, table -> read(snapshot, table))
              .thenApply(rows -> rows.map(sum::over)));
    }
    List<GaugeSnapshot> gauges = new ArrayList<>();
    gauges.add(
        gauge(
            "epoch",
            "The newest committed epoch that this gateway has heard of.",
            (double) snapshot.epoch()));
    pending.forEach(gauge -> gauge.join().ifPresent(gauges::add));
    return gauges;
  }

  static GaugeSnapshot gauge(String name, String help, double value) {
    return gauge(name, help, Map.of(Labels.EMPTY, value));
  }

  private static GaugeSnapshot gauge(String name, String help, Map<Labels, Double> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("tidemark_" + name).help(help);
    values.forEach((labels, value) ->
        gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }

  private static CompletableFuture<Optional<Batch>> read(
      Snapshot snapshot, Relation.Virtual table) {
    return snapshot
        .rows(table)
        .thenApply(Optional::of)
        .orTimeout(PATIENCE_SECONDS, SECONDS)
        .exceptionally(_ -> Optional.empty());
  }

  /**
   * A column's sum for each combination of labels. Each value of a text column counts as 1.
   *
   * @param column null to count rows
   * @param unless a column that must be NULL for a row to count
   */
  private record Sum(
      String name,
      String help,
      Relation.Virtual table,
      @Nullable String column,
      List<String> labels,
      @Nullable String unless) {
    Sum(
        String name,
        String help,
        Relation.Virtual table,
        @Nullable String column,
        String... labels) {
      this(name, help, table, column, List.of(labels), null);
    }

    GaugeSnapshot over(Batch rows) {
      Map<Labels, Double> sums = new HashMap<>();
      Vector values = column == null ? null : vector(rows, column);
      for (int row = 0; row < rows.size(); row++) {
        if ((values == null || !values.isNull(row))
            && (unless == null || vector(rows, unless).isNull(row))) {
          sums.merge(labelsOf(rows, row), values == null ? 1 : number(values, row), Double::sum);
        }
      }
      return gauge(name, help, sums);
    }

    private Labels labelsOf(Batch rows, int row) {
      Labels.Builder all = Labels.builder();
      for (String label : labels) {
        BytesVector texts = (BytesVector) vector(rows, label);
        all.label(label, texts.isNull(row) ? "" : texts.text(row));
      }
      return all.build();
    }

    private Vector vector(Batch rows, String columnName) {
      return rows.column(table.columns().stream().map(Column::name).toList().indexOf(columnName));
    }

    private static double number(Vector values, int row) {
      return switch (values) {
        case BytesVector _ -> 1;
        case DoubleVector shares -> shares.values[row];
        case ObjectVector spans when spans.values[row] instanceof Interval span ->
            Unit.millisToSeconds(span.micros() / 1000);
        default -> (double) ((LongVector) values).values[row];
      };
    }
  }
}
