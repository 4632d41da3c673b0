package io.tidemark.coordinator;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.state.ViewWork;
import io.tidemark.protocol.CostReport;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.WorkerReport;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** What the workers have last said of the space that relations take, and of their views' work. */
final class WorkerUsage {
  private final WorkerHeartbeats workers;
  private final SortedMap<NodeId, ToCoordinator.StorageStatus> latest = new TreeMap<>();

  /** The work of processes that have ended, so that a worker's restart lowers no total. */
  private final Map<RelationId, ViewWork> earlier = new HashMap<>();

  WorkerUsage(WorkerHeartbeats workers) {
    this.workers = workers;
  }

  void accept(NodeId worker, ToCoordinator.StorageStatus status, Catalog catalog) {
    ToCoordinator.StorageStatus before = latest.put(worker, status);
    if (before != null && before.startedMillis() != status.startedMillis()) {
      before.work().forEach((view, work) -> earlier.merge(view, work, ViewWork::plus));
      earlier.keySet().removeIf(view -> catalog.find(view).isEmpty());
    }
  }

  List<WorkerReport.Stored> storage(Catalog catalog) {
    List<WorkerReport.Stored> rows = new ArrayList<>();
    forEachHolding((node, bytes) -> {
      RelationId id = bytes.relation();
      String name =
          id == null || id.value() == 0
              ? null
              : ownerOf(id, catalog).map(Relation::name).orElse("(dropped)");
      rows.add(
          new WorkerReport.Stored(
              node, name, bytes.purpose(), bytes.memoryBytes(), bytes.diskBytes()));
    });
    return rows;
  }

  CostReport costs(Catalog catalog) {
    Map<RelationId, Sum> sums = new HashMap<>();
    Function<RelationId, Sum> sumOf =
        id -> sums.computeIfAbsent(SkippedRows.viewOf(id).orElse(id), _ -> new Sum());
    catalog.views().forEach(view -> sums.put(view.id(), new Sum()));
    earlier.forEach((view, work) -> sumOf.apply(view).add(work));
    latest
        .values()
        .forEach(status -> status.work().forEach((view, work) -> sumOf.apply(view).add(work)));
    forEachHolding((_, bytes) -> {
      if (bytes.relation() != null) {
        sumOf.apply(bytes.relation()).add(bytes);
      }
    });
    SortedMap<String, CostReport.View> views = new TreeMap<>();
    sums.forEach((id, sum) -> {
      if (id.value() >= Catalog.FIRST_USER_ID
          && ownerOf(id, catalog).orElse(null) instanceof Relation.View view) {
        views.merge(
            view.name(),
            new CostReport.View(view.name(), sum.work, sum.memoryBytes, sum.diskBytes),
            CostReport.View::plus);
      }
    });
    return new CostReport(List.copyOf(views.values()));
  }

  private void forEachHolding(BiConsumer<NodeId, ToCoordinator.Bytes> action) {
    latest.forEach((node, status) -> {
      if (workers.isUp(node)) {
        status.bytes().forEach(bytes -> action.accept(node, bytes));
      }
    });
  }

  private static Optional<Relation> ownerOf(RelationId id, Catalog catalog) {
    return catalog.find(id).or(() -> heirOf(id, catalog));
  }

  /** Finds the view that has kept tables of an earlier version. */
  private static Optional<Relation.View> heirOf(RelationId version, Catalog catalog) {
    return catalog
        .views()
        .filter(view ->
            view.inheritance() != null
                && view.inheritance().kept().stream()
                    .anyMatch(kept -> kept.tables().owner().equals(version)))
        .findAny();
  }

  private static final class Sum {
    ViewWork work = ViewWork.NONE;
    long memoryBytes;
    long diskBytes;

    void add(ViewWork more) {
      work = work.plus(more);
    }

    void add(ToCoordinator.Bytes bytes) {
      memoryBytes += bytes.memoryBytes();
      diskBytes += bytes.diskBytes();
    }
  }
}
