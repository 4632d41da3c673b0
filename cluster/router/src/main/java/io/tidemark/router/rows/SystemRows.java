package io.tidemark.router.rows;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.plan.state.ViewWork;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.CostReport;
import io.tidemark.protocol.Incident;
import io.tidemark.protocol.LastDay;
import io.tidemark.protocol.StepReport;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.WorkerReport;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes the rows of the system tables that are not stored in shards. */
public final class SystemRows {
  private static final Map<RelationId, Function<ClusterReport, Batch>> REPORTED =
      Map.of(
          SystemRelations.NODES.id(),
          SystemRows::nodes,
          SystemRelations.SINKS.id(),
          SystemRows::sinks,
          SystemRelations.BACKUPS.id(),
          SystemRows::backups,
          SystemRelations.ARCHIVES.id(),
          SystemRows::archives,
          SystemRelations.ARCHIVE_OFFSETS.id(),
          SystemRows::archiveOffsets,
          SystemRelations.DECISIONS.id(),
          SystemRows::decisions,
          SystemRelations.PINS.id(),
          SystemRows::pins,
          SystemRelations.BUILDS.id(),
          SystemRows::builds);

  private SystemRows() {}

  public static Batch sourceOffsets(CommittedEpoch epoch, Catalog catalog) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    epoch
        .sources()
        .keySet()
        .forEach(source -> {
          if (catalog.get(source).building()) {
            return;
          }
          String name = catalog.get(source).name();
          long[] offsets = epoch.shownOffsets(source);
          for (int partition = 0; partition < offsets.length; partition++) {
            rows.add(row(name, partition, offsets[partition]));
          }
        });
    return batch(SystemRelations.SOURCE_OFFSETS, rows);
  }

  /** Returns the rows of a table that describes the present rather than an epoch. */
  public static Batch of(Relation.Virtual table, ClusterReport report) {
    return requireNonNull(REPORTED.get(table.id())).apply(report);
  }

  public static Batch progress(WorkerReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (WorkerReport.Progress worker : report.progress()) {
      ToCoordinator.Work work = worker.work();
      rows.add(
          row(
              worker.node(),
              worker.holdsBack(),
              work.activity().step(),
              work.activity().shard(),
              work.activity().operator(),
              joined(work.waitingFor().nodes()),
              Math.round(100 * worker.busy()),
              worker.weight(),
              joined(work.hotShards().keySet())));
    }
    return batch(SystemRelations.PROGRESS, rows);
  }

  private static Batch decisions(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    report.decisions().forEach(made -> rows.add(row(made.name(), made.node(), made.value())));
    return batch(SystemRelations.DECISIONS, rows);
  }

  public static Batch storage(WorkerReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    report
        .storage()
        .forEach(held ->
            rows.add(
                row(
                    held.node(),
                    held.relation(),
                    held.purpose(),
                    held.memoryBytes(),
                    held.diskBytes())));
    return batch(SystemRelations.STORAGE, rows);
  }

  public static Batch viewCosts(CostReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (CostReport.View view : report.views()) {
      ViewWork work = view.work();
      rows.add(
          row(
              view.name(),
              work.nanos() / 1e9,
              work.rowsIn(),
              work.rowsOut(),
              view.memoryBytes(),
              view.diskBytes()));
    }
    return batch(SystemRelations.VIEW_COSTS, rows);
  }

  public static Batch epochSteps(StepReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (StepReport.Ended ended : report.steps()) {
      rows.add(
          row(
              ended.epoch(),
              ended.step().name().toLowerCase(Locale.ROOT).replace('_', ' '),
              NANOSECONDS.toMicros(ended.medianNanos()) / 1e3,
              NANOSECONDS.toMicros(ended.lastNanos()) / 1e3,
              ended.last()));
    }
    return batch(SystemRelations.EPOCH_STEPS, rows);
  }

  public static Batch incidents(LastDay day) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Incident incident : day.incidents()) {
      Long ended = incident.endedMillis();
      rows.add(
          row(
              incident.startedMillis() * 1000,
              ended == null ? null : ended * 1000,
              incident.topic().kind().label(),
              incident.topic().subject(),
              incident.cause().text()));
    }
    return batch(SystemRelations.INCIDENTS, rows);
  }

  public static Batch auditLog(Command.Audit log) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    log.events().stream()
        .sorted(Comparator.comparingLong(AuditEvent::atMicros))
        .forEach(each ->
            rows.add(
                row(
                    each.atMicros(),
                    each.user(),
                    each.client(),
                    each.action(),
                    each.object(),
                    each.outcome())));
    return batch(SystemRelations.AUDIT_LOG, rows);
  }

  public static Batch freshness(LastDay day) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    day.staleness()
        .forEach((minute, worst) -> rows.add(row(minute * 1000, new Interval(0, 0, worst * 1000))));
    return batch(SystemRelations.FRESHNESS, rows);
  }

  private static Batch pins(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    report.pins().forEach(pin -> rows.add(row(pin.epoch(), pin.holder())));
    return batch(SystemRelations.PINS, rows);
  }

  private static @Nullable String joined(Collection<?> items) {
    return items.isEmpty()
        ? null
        : items.stream().map(Object::toString).collect(Collectors.joining(","));
  }

  private static Batch nodes(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (ClusterReport.NodeReport node : report.nodes()) {

      rows.add(
          row(
              node.node(),
              joined(node.roles()),
              node.state(),
              node.leader(),
              node.shardsLed(),
              node.replicasInSync(),
              node.detail(),
              node.release() == null ? null : node.release().name()));
    }
    return batch(SystemRelations.NODES, rows);
  }

  /** The watermarks are the epoch's, so that they fit the rows that a query finds closed. */
  public static Batch sources(ClusterReport report, CommittedEpoch epoch, Catalog catalog) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (ClusterReport.SourceReport source : report.sources()) {
      Long watermark =
          catalog
              .find(source.name())
              .map(found -> epoch.watermarkOf(found.id()).micros())
              .filter(micros -> micros != Watermark.NONE)
              .orElse(null);
      rows.add(row(source.name(), source.state(), source.lagEvents(), source.error(), watermark));
    }
    return batch(SystemRelations.SOURCES, rows);
  }

  private static Batch sinks(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    report
        .sinks()
        .forEach(sink ->
            rows.add(
                row(
                    sink.name(),
                    sink.state(),
                    sink.sentEpoch(),
                    sink.backlogBytes(),
                    sink.error(),
                    sink.ageMicros() == null ? null : new Interval(0, 0, sink.ageMicros()))));
    return batch(SystemRelations.SINKS, rows);
  }

  private static Batch archives(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (ClusterReport.ArchiveReport archive : report.archives()) {
      long bytes = archive.extents().stream().mapToLong(ArchiveStanding.Extent::bytes).sum();
      rows.add(
          row(
              archive.source(),
              archive.state(),
              bytes,
              archive.error(),
              new Interval(0, 0, archive.ageMicros())));
    }
    return batch(SystemRelations.ARCHIVES, rows);
  }

  private static Batch archiveOffsets(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (ClusterReport.ArchiveReport archive : report.archives()) {
      for (ArchiveStanding.Extent extent : archive.extents()) {
        rows.add(row(archive.source(), extent.partition(), extent.first(), extent.next()));
      }
    }
    return batch(SystemRelations.ARCHIVE_OFFSETS, rows);
  }

  private static Batch backups(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (ClusterReport.BackupReport backup : report.backups()) {
      BackupManifest.Point oldest = backup.oldest();
      BackupManifest.Point newest = backup.newest();
      rows.add(
          row(
              backup.name(),
              backup.state(),
              oldest == null ? null : oldest.epoch(),
              newest == null ? null : newest.epoch(),
              newest == null ? null : newest.timeMillis() * 1000,
              backup.error(),
              oldest == null ? null : oldest.timeMillis() * 1000,
              new Interval(0, 0, backup.ageMillis() * 1000)));
    }
    return batch(SystemRelations.BACKUPS, rows);
  }

  private static Batch builds(ClusterReport report) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (ClusterReport.BuildReport build : report.builds()) {
      Long micros = build.microsLeft();
      Interval timeLeft = micros == null ? null : new Interval(0, 0, micros / 100_000 * 100_000);
      rows.add(
          row(
              build.name(),
              build.partOf(),
              build.progress(),
              build.eventsLeft(),
              build.shardsLeft(),
              timeLeft,
              build.waitsFor()));
    }
    return batch(SystemRelations.BUILDS, rows);
  }

  public static @Nullable Object[] row(@Nullable Object... values) {
    return values;
  }

  public static Batch batch(Relation table, List<@Nullable Object[]> rows) {
    Vector[] columns = Batch.vectorsOf(table.types());
    for (@Nullable Object[] row : rows) {
      for (int i = 0; i < columns.length; i++) {
        Object value = row[i];
        switch (value) {
          case null -> columns[i].addNull();
          case Boolean truth -> ((LongVector) columns[i]).add(truth ? 1 : 0);
          case Double share -> ((DoubleVector) columns[i]).add(share);
          case Interval span -> ((ObjectVector) columns[i]).add(span);
          case Number number -> ((LongVector) columns[i]).add(number.longValue());
          default -> ((BytesVector) columns[i]).add(value.toString());
        }
      }
    }
    return new Batch(columns, rows.size());
  }
}
