package io.tidemark.coordinator.sinks;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.catalog.SinkProgress.Dropped;
import io.tidemark.plan.catalog.SinkProgress.Stop;
import io.tidemark.plan.source.WayOn;
import io.tidemark.plan.standing.RelationStates;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.protocol.ClusterReport.SinkReport;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Skew;
import io.tidemark.protocol.ToCoordinator.SliceStatus;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells workers what to send, and puts what they report into the next commit. Nothing waits for it.
 */
public final class SinkSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(SinkSupervisor.class);
  private static final long REPEAT_NANOS = Duration.ofMillis(500).toNanos();
  private static final String REMEDY =
      "; it needs a new snapshot, so drop it and create it again on an empty topic";

  private final Platform platform;
  private final ClusterState state;
  private final long random;
  private final SliceReports reports = new SliceReports();
  private final BacklogLimits limits;
  private final SinkHandovers handovers;
  private final SliceOpenings openings = new SliceOpenings();
  private final EpochDates dates = new EpochDates();
  private long shippedEpoch;
  private long shippedNanos;

  /** Takes a number that no other leader has, in any cluster. */
  public SinkSupervisor(
      Platform platform, ClusterState state, WorkerHeartbeats workers, long random) {
    this.platform = platform;
    this.state = state;
    this.random = random;
    limits = new BacklogLimits(platform.clock(), workers, reports);
    handovers = new SinkHandovers(state, reports);
  }

  public SinkHandovers handovers() {
    return handovers;
  }

  SinkDrops drops() {
    return new SinkDrops(state, reports, limits, handovers);
  }

  /** Has each slice sent up to a served epoch, by the leader of its shard. */
  public void ship(CommittedEpoch served, Catalog catalog) {
    Placement placement = state.placement();
    if ((served.sinks().isEmpty() && reports.senders().isEmpty()) || placement.version() == 0) {
      return;
    }
    long nanos = platform.clock().nanos();
    if (served.epoch() == shippedEpoch && nanos - shippedNanos < REPEAT_NANOS) {
      return;
    }
    shippedEpoch = served.epoch();
    shippedNanos = nanos;
    dates.note(
        served,
        served.sinks().stream().mapToLong(SinkProgress::sentEpoch).min().orElse(served.epoch()));
    int shards = placement.shards().size();
    SortedMap<NodeId, List<ToWorker.Shipment>> orders = new TreeMap<>();
    reports
        .senders()
        .values()
        .forEach(nodes -> nodes.forEach(node -> orders.put(node, new ArrayList<>())));
    Map<RelationId, List<NodeId>> senders = new HashMap<>();
    for (SinkProgress progress : served.sinks()) {
      Relation.View view = (Relation.View) catalog.get(progress.version());
      if (view.building() || progress.hasLostChanges()) {
        continue;
      }
      Sink sink = Sink.of(view);
      List<NodeId> nodes =
          IntStream.range(0, sink.slices(shards))
              .mapToObj(slice -> placement.shards().get(sink.shardOf(slice, shards)).leader())
              .toList();
      senders.put(progress.origin(), nodes);
      IntStream.range(0, nodes.size())
          .boxed()
          .collect(Collectors.groupingBy(nodes::get))
          .forEach((node, slices) ->
              orders
                  .computeIfAbsent(node, _ -> new ArrayList<>())
                  .add(
                      new ToWorker.Shipment(
                          sink,
                          progress,
                          slices,
                          openings.confirmed(progress.origin(), served.epoch()),
                          reports.isClaimed(progress))));
    }
    reports.sendBy(senders);
    openings.retain(senders.keySet());
    long generationId = placement.lineage().idOf(served.stamp().generation());
    List<String> all = served.sinks().stream().map(each -> each.identity().sink()).toList();
    orders.forEach((node, sinks) ->
        platform
            .network()
            .send(
                node,
                Channel.WORKER,
                new ToWorker.Ship(
                    served.stamp(),
                    generationId,
                    placement.lineage().lastingId(),
                    placement.version(),
                    shards,
                    all,
                    sinks)));
  }

  /** Takes a report, unless it comes from a worker that has been deposed. */
  public void accept(NodeId worker, SliceStatus status) {
    reports.accept(worker, status).ifPresent(before -> limits.note(before, status));
  }

  /**
   * Returns an epoch that is about to commit, with the progress of its sinks.
   *
   * @param awaitsDdl whether it has the writes of a transaction whose DDL is yet to come
   * @param history ends with the epoch before
   */
  public CommittedEpoch addTo(CommittedEpoch epoch, boolean awaitsDdl, ReadableEpochs history) {
    Catalog catalog = history.catalogOf(epoch);
    CommittedEpoch last = history.latest();
    if (last.sinks().isEmpty() && last.catalogVersion() == epoch.catalogVersion()) {
      return epoch;
    }
    SortedMap<RelationId, SinkProgress> before = carriedOver(last.sinks(), catalog);
    RelationStates states = epoch.storedStates(catalog);
    Map<RelationId, Long> priorEpochs = TableLock.priorEpochsIn(epoch.errors());
    boolean isServed = !awaitsDdl && !history.wouldWithhold(epoch);
    Map<String, List<Dropped>> dropped = droppedIn(epoch.epoch(), before.values(), history);
    limits.review(last.sinks(), history.catalogOf(last));
    handovers.cut(before, catalog, last);
    List<SinkProgress> heirs =
        before.entrySet().stream()
            .filter(each -> catalog.get(each.getKey()).building())
            .map(Map.Entry::getValue)
            .toList();
    List<SinkProgress> after = new ArrayList<>();
    before.forEach((id, progress) -> {
      Relation.View view = (Relation.View) catalog.get(id);
      boolean isPublished =
          !view.building() && history.catalogOf(last).find(id).map(Relation::building).orElse(true);
      Stop stop = stopOf(view, progress, catalog, epoch.epoch());
      if (stop != null && stop.epoch() == epoch.epoch()) {
        LOG.error("Sink {} has stopped: {}", view.name(), stop.reason());
      }
      reports.of(progress).forEach(status -> openings.proposing(epoch.epoch(), status));
      boolean isHeld =
          limits.folds(progress)
              || heirs.stream().anyMatch(heir -> SinkHandovers.follows(heir, progress));
      boolean readsEpochBefore =
          !isHeld
              && view.reads().stream()
                  .allMatch(input -> priorEpochs.getOrDefault(input, -1L) == last.epoch())
              && last.storedStates(history.catalogOf(last)).isLive(id);
      after.add(
          new SinkCommit(
                  epoch.epoch(),
                  view,
                  progress,
                  isServed
                      && !isHeld
                      && (view.building()
                              ? Skew.excusingPauses(epoch, catalog).storedStates(catalog)
                              : states)
                          .isLive(id),
                  readsEpochBefore,
                  isPublished,
                  view.building()
                      && before.values().stream()
                          .anyMatch(old -> SinkHandovers.follows(progress, old)))
              .progress(
                  reports.sentEpoch(progress),
                  stop,
                  random,
                  dropped.getOrDefault(Sink.of(view).identitySuffix(), List.of())));
    });
    return epoch.withSinks(after);
  }

  /**
   * Returns the last epoch's sinks that the next one lacks, by the suffix that their topic gives.
   */
  private Map<String, List<Dropped>> droppedIn(
      long epoch, Collection<SinkProgress> kept, ReadableEpochs history) {
    Map<String, List<Dropped>> dropped = new HashMap<>();
    Set<RelationId> origins = kept.stream().map(SinkProgress::origin).collect(Collectors.toSet());
    for (SinkProgress progress : history.latest().sinks()) {
      if (!origins.contains(progress.origin())) {
        Sink sink = Sink.of(history.catalogOf(history.latest()).get(progress.version()));
        dropped
            .computeIfAbsent(sink.identitySuffix(), _ -> new ArrayList<>())
            .add(
                new Dropped(
                    epoch, progress.identity(), sink.slices(state.placement().shards().size())));
      }
    }
    return dropped;
  }

  /** Returns the progress so far of each of a catalog's sinks, by the id that it has there. */
  private SortedMap<RelationId, SinkProgress> carriedOver(
      List<SinkProgress> earlier, Catalog catalog) {
    SortedMap<RelationId, SinkProgress> all = new TreeMap<>();
    for (SinkProgress progress : earlier) {
      progress.versionIn(catalog).ifPresent(id -> all.put(id, progress));
    }
    catalog
        .views()
        .filter(Relation::isSink)
        .map(Relation::id)
        .filter(id -> catalog.buildOf(id).flatMap(build -> build.predecessorOf(id)).isEmpty())
        .forEach(id -> all.computeIfAbsent(id, _ -> begin((Relation.View) catalog.get(id))));
    return all;
  }

  private SinkProgress begin(Relation.View view) {
    RelationId id = view.id();
    Sink sink = Sink.of(view);
    String name =
        HexFormat.of().toHexDigits(random)
            + "-"
            + id.value()
            + sink.progressTag()
            + sink.identitySuffix();
    return new SinkProgress(
        id,
        id,
        new SinkProgress.Identity(name, random, new TreeMap<>()),
        0,
        0,
        List.of(),
        new TreeMap<>(),
        null,
        List.of());
  }

  private @Nullable Stop stopOf(
      Relation.View view, SinkProgress progress, Catalog catalog, long epoch) {
    Sink sink = Sink.of(view);
    Stop stop = progress.stop();
    if (progress.hasLostChanges()) {
      return stop;
    }
    String loss = whyGiveUp(view, progress, catalog);
    if (loss != null) {
      return new Stop(epoch, loss + REMEDY, sink.resumes(), true);
    } else if (stop != null && stop.resumes() == sink.resumes()) {
      return stop;
    }
    return reports
        .of(progress)
        .filter(status -> status.stops() && status.resumes() == sink.resumes())
        .map(status -> new Stop(epoch, requireNonNull(status.error()), sink.resumes(), false))
        .findFirst()
        .orElse(null);
  }

  private @Nullable String whyGiveUp(Relation.View view, SinkProgress progress, Catalog catalog) {
    Sink sink = Sink.of(view);
    if (catalog.hasMissedRows(view.id())) {
      return "it has missed changes: " + catalog.suspended().get(view.id());
    }
    Optional<HistoryPoint> abandoned =
        reports
            .of(progress)
            .flatMap(status -> Stream.ofNullable(status.opening()))
            .flatMap(opening -> opening.sent().stream())
            .filter(sent -> !sent.leadsTo(state.placement(), state.history().latest().epoch()))
            .findFirst();
    if (abandoned.isPresent()) {
      return "its topic is ahead: it has changes of an epoch %d that this cluster has lost"
          .formatted(abandoned.get().stamp().epoch());
    }
    return limits.whyDelete(sink, progress).orElse(null);
  }

  /** Describes the published sinks. */
  public List<SinkReport> report() {
    CommittedEpoch latest = state.history().latest();
    Catalog catalog = state.history().catalogOf(latest);
    return latest.sinks().stream()
        .filter(progress -> !catalog.get(progress.version()).building())
        .map(progress -> report(progress, catalog, latest))
        .toList();
  }

  private SinkReport report(SinkProgress progress, Catalog catalog, CommittedEpoch latest) {
    Sink sink = Sink.of(catalog.get(progress.version()));
    Optional<RelationStatus> input = latest.storedStates(catalog).of(progress.version());
    String error = reports.errorOf(progress).orElse(null);
    String word = error == null ? "running" : "unreachable";
    Stop stop = progress.stop();
    if (stop != null) {
      word = "stopped";
      error = stop.reason();
    } else if (sink.isPaused()) {
      word = "paused";
    } else if (error == null && input.isPresent()) {
      word = "waiting";
      Relation view = catalog.get(progress.version());
      error =
          view.defects().isEmpty()
              ? "its input is " + input.get().label()
              : Defect.refusalOf(view).getMessage();
    }
    if (error == null && limits.folds(progress)) {
      error = "its backlog is too large, so its further changes are added up to one for each key";
    }
    long sent = reports.sentEpoch(progress);
    return new SinkReport(
        sink.name(),
        word,
        sent,
        reports.backlogBytes(progress),
        error == null ? null : WayOn.shown(error, catalog.get(progress.version())),
        dates.ageMicros(sent, latest));
  }
}
