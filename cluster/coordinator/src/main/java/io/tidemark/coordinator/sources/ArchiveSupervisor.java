package io.tidemark.coordinator.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ArchiveFacts;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Deals the partitions of the sources' archives to the workers, and tells them what has committed.
 * That is all which epochs and archives have to do with each other, so no commit waits for one.
 */
public final class ArchiveSupervisor {
  private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Platform platform;
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private final SourceWatch watch;
  private final LongSupplier agreedMillis;
  private final Consumer<CommitLogRecord> log;

  /** What earlier leaders have logged, until the source has a watch that takes it. */
  private final SortedMap<RelationId, ArchiveFacts> unrecalled;

  private SortedMap<RelationId, ArchiveFacts> logged;
  private Set<NodeId> ordered = Set.of();
  private long orderedNanos;

  public ArchiveSupervisor(
      Platform platform,
      ClusterState state,
      WorkerHeartbeats workers,
      SourceWatch watch,
      LongSupplier agreedMillis,
      Consumer<CommitLogRecord> log) {
    this.log = log;
    logged = state.archives();
    unrecalled = new TreeMap<>(logged);
    this.agreedMillis = agreedMillis;
    this.platform = platform;
    this.state = state;
    this.workers = workers;
    this.watch = watch;
    orderedNanos = platform.clock().nanos() - REPEAT_NANOS;
  }

  /** Does what is due, given the newest epoch that queries can see. */
  public void step(CommittedEpoch served) {
    long nowNanos = platform.clock().nanos();
    long cluster = state.placement().lineage().lastingId();
    if (nowNanos - orderedNanos < REPEAT_NANOS || cluster == Lineage.NO_ID) {
      return;
    }
    orderedNanos = nowNanos;
    keepFacts();
    Map<NodeId, List<ArchiveOrder>> orders = new TreeMap<>();
    for (Relation.Source source : archived()) {
      SourceProgress progress = served.sources().get(source.id());
      ArchiveWatch archive = watch.archive(source.id());
      if (progress != null
          && archive != null
          && archive.options().options().equals(source.options())) {
        Map<NodeId, List<Integer>> shares = deal(source.id(), progress.offsets().length);
        archive.ordered(shares.keySet(), progress.offsets(), nowNanos);
        SourceMonitor.Found topic =
            watch.logFinding(source.id()) instanceof SourceMonitor.Found found ? found : null;
        long[] logStarts = History.of(topic).ofLog(progress.identity()).logStarts();
        long nowMillis = agreedMillis.getAsLong();
        boolean mayCollect = !isReplayed(source);
        archive.ordered(mayCollect, nowMillis);
        // Those without a share have readers too.
        up().forEach(worker ->
            orders
                .computeIfAbsent(worker, _ -> new ArrayList<>())
                .add(
                    new ArchiveOrder(
                        source,
                        cluster,
                        archive.isClaimed(),
                        Ints.toArray(shares.getOrDefault(worker, List.of())),
                        progress.identity(),
                        progress.origins(),
                        progress.offsets(),
                        progress.connector(),
                        logStarts,
                        archive.reached(progress.offsets().length),
                        archive.agreed(progress.offsets().length),
                        archive.failure(),
                        mayCollect,
                        !SourceState.isPaused(source)
                            && (topic == null || topic.cleanup().compacts()),
                        nowMillis)));
      }
    }
    Set<NodeId> relieved = ordered;
    ordered = Set.copyOf(orders.keySet());
    relieved.forEach(worker -> orders.putIfAbsent(worker, List.of()));
    orders.forEach((worker, own) ->
        platform.network().send(worker, Channel.WORKER, new ToWorker.Archive(own)));
  }

  /** Logs what the workers have found, since the evidence may be gone when the next leader asks. */
  private void keepFacts() {
    SortedMap<RelationId, ArchiveFacts> facts = new TreeMap<>();
    for (Relation.Source source : archived()) {
      ArchiveWatch archive = watch.archive(source.id());
      ArchiveFacts earlier = unrecalled.get(source.id());
      if (archive != null) {
        var _ = earlier != null && archive.recall(earlier);
        unrecalled.remove(source.id());
        facts.put(source.id(), archive.facts());
      } else if (earlier != null) {
        facts.put(source.id(), earlier);
      }
    }
    unrecalled.keySet().retainAll(facts.keySet());
    if (!facts.equals(logged)) {
      logged = facts;
      log.accept(new CommitLogRecord.ArchivesKnown(facts));
    }
  }

  public void accept(NodeId worker, ToCoordinator.Archived answer) {
    for (ArchiveStanding standing : answer.standings()) {
      ArchiveWatch archive = watch.archive(standing.source());
      if (archive != null) {
        archive.accept(worker, standing);
      }
    }
  }

  public List<ClusterReport.ArchiveReport> report() {
    watch.follow(state.history().newestCatalog());
    return archived().stream()
        .map(source -> {
          SourceProgress progress = state.history().latest().sources().get(source.id());
          return requireNonNull(watch.archive(source.id()))
              .report(
                  source,
                  progress == null ? 0 : progress.offsets().length,
                  platform.clock().nanos());
        })
        .toList();
  }

  /** A source whose transaction may yet fail must not claim a place. */
  private List<Relation.Source> archived() {
    return state.history().newestCatalog().sources().stream()
        .filter(source -> !source.building() && ArchiveOptions.of(source) != null)
        .toList();
  }

  private boolean isReplayed(Relation.Source source) {
    return state
        .history()
        .newestCatalog()
        .views()
        .anyMatch(view -> view.building() && view.backfills().contains(source.id()));
  }

  private List<NodeId> up() {
    return state.placement().memberNodes().stream().filter(workers::isUp).toList();
  }

  /** Two workers may have one partition for a moment, which only wastes a file. */
  private Map<NodeId, List<Integer>> deal(RelationId source, int partitions) {
    List<NodeId> up = up();
    return up.isEmpty()
        ? Map.of()
        : IntStream.range(0, partitions)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    p -> up.get(Math.floorMod((long) source.value() * partitions + p, up.size()))));
  }
}
