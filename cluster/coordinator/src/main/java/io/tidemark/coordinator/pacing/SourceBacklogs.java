package io.tidemark.coordinator.pacing;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SharedInputs;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.Timings;
import io.tidemark.types.RelationId;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells how the backlog of each source came about, and how it develops. It lasts a generation. */
public final class SourceBacklogs {
  /** The brokers are asked for their ends only a few times a second. */
  private static final long FIRST_VERDICT_NANOS = PlacementLimits.REVIEW.toNanos();

  /** The sources that have kept up at some time since they were last not read. */
  private final Set<RelationId> settled = new HashSet<>();

  /** For each source that is late, its backlog during the last lap, oldest first. */
  private final Map<RelationId, Deque<Sample>> late = new TreeMap<>();

  private final Map<RelationId, Advance> advances = new TreeMap<>();

  /** For each table, whether its changes wait: in a large write, or in a view that is not paced. */
  private final Map<RelationId, Boolean> tables = new HashMap<>();

  private long backfillNanos = Long.MIN_VALUE;

  private record Sample(long nanos, long events) {}

  /** The sum of a source's offsets, its rise in the last epoch, and when it last rose. */
  private record Advance(long total, long events, OptionalLong nanos) {
    boolean isRecent(long nowNanos) {
      return nanos.isPresent() && nowNanos - nanos.getAsLong() < ViewFailures.REMEMBERED_NANOS;
    }
  }

  /** Learns from an epoch that commits. */
  public void observe(
      EpochPlan plan, CommittedEpoch epoch, SourceWatch watch, Timings timings, long nowNanos) {
    settled.retainAll(epoch.sources().keySet());
    late.keySet().retainAll(epoch.sources().keySet());
    advances.keySet().retainAll(epoch.sources().keySet());
    for (EpochPlan.Feed feed : plan.feeds()) {
      SourceProgress progress = requireNonNull(epoch.sources().get(feed.source()));
      SourceMonitor.Found found = watch.found(feed.source());
      long total = Offsets.total(progress.offsets());
      advances.merge(
          feed.source(),
          new Advance(total, 0, OptionalLong.empty()),
          (last, _) ->
              new Advance(
                  total,
                  total - last.total,
                  last.total == total ? last.nanos : OptionalLong.of(nowNanos)));
      if (found == null || !feed.reading()) {
        beginAnew(feed.source());
      } else if (progress.completeMillis() > epoch.wallMillis() - timings.healthyLagMillis()) {
        keepsUp(feed.source());
      } else {
        trails(feed.source(), found.eventsAfter(progress.offsets()), nowNanos);
      }
    }
  }

  /** Learns the same of tables. They have no log in which a backlog could gather. */
  public void observeTables(Catalog catalog, List<RelationStatus> errors, Set<RelationId> paced) {
    tables.clear();
    catalog.userRelations().stream()
        .filter(Relation.Table.class::isInstance)
        .forEach(table -> tables.put(table.id(), false));
    errors.stream()
        .filter(error -> error.passes() && !paced.contains(error.view()))
        .flatMap(error -> catalog.find(error.view()).stream())
        .filter(relation -> !relation.building() && !catalog.suspended().containsKey(relation.id()))
        .map(Relation::id)
        .flatMap(id -> Stream.concat(Stream.of(id), catalog.inputs().rootsOf(id).stream()))
        .forEach(root -> tables.replace(root, true));
  }

  void keepsUp(RelationId source) {
    settled.add(source);
    late.remove(source);
  }

  void trails(RelationId source, long events, long nowNanos) {
    Deque<Sample> samples = late.computeIfAbsent(source, _ -> new ArrayDeque<>());
    samples.add(new Sample(nowNanos, events));
    Sample oldest = samples.removeFirst();
    while (!samples.isEmpty() && nowNanos - samples.getFirst().nanos >= PlacementLimits.LAP_NANOS) {
      oldest = samples.removeFirst();
    }
    samples.addFirst(oldest);
  }

  /** Counts whatever backlog a source has now against none of its views. */
  void beginAnew(RelationId source) {
    settled.remove(source);
    late.remove(source);
  }

  /** Returns whether a source is getting late while it is read, and not by an outage or a pause. */
  boolean fallsBehind(RelationId source, boolean epochsAreSlow) {
    if (tables.containsKey(source)) {
      return epochsAreSlow || tables.get(source);
    }
    return (epochsAreSlow || late.containsKey(source)) && settled.contains(source);
  }

  /** Returns how many events the last epoch read of a source, and has left if that is late. */
  long events(RelationId source) {
    Deque<Sample> samples = late.get(source);
    Advance advance = advances.get(source);
    return (advance == null ? 0 : advance.events)
        + (samples == null ? 0 : samples.getLast().events);
  }

  Optional<RelationId> heaviest() {
    return advances.keySet().stream().max(Comparator.comparingLong(this::events));
  }

  /** Returns whether a source keeps up, or would have but for another's far heavier load. */
  boolean isBystander(RelationId source, RelationId other) {
    return settled.contains(source) && isFarLighter(source, other);
  }

  boolean isFarLighter(RelationId light, RelationId heavy) {
    return CostlyViews.FAR_MORE * events(light) <= events(heavy);
  }

  /**
   * Returns the sources that have lately had events for views with no part in the heaviest load,
   * unless that is a critical view's.
   */
  public Set<RelationId> bystanders(Catalog catalog, long nowNanos) {
    SharedInputs inputs = catalog.inputs();
    RelationId worst = heaviest().orElse(null);
    if (worst == null
        || events(worst) < PlacementLimits.TRIVIAL_EVENTS
        || catalog.hasCriticalReader(worst)) {
      return Set.of();
    }
    Predicate<RelationId> hasNoPart =
        id -> !advances.containsKey(id) || (!id.equals(worst) && isBystander(id, worst));
    return advances.entrySet().stream()
        .filter(source -> source.getValue().isRecent(nowNanos))
        .map(Map.Entry::getKey)
        .filter(source ->
            inputs.readersOf(source).stream()
                .anyMatch(view -> inputs.rootsOf(view).stream().allMatch(hasNoPart)))
        .collect(Collectors.toSet());
  }

  /** Returns whether a backlog is not going to end soon, at its recent pace. */
  boolean lasts(RelationId source) {
    return lastsSince(source, Long.MIN_VALUE);
  }

  /** Does the same by its pace since the last backfill. A table's lasts while its changes wait. */
  boolean lastsByItself(RelationId source) {
    return tables.getOrDefault(source, false) || lastsSince(source, backfillNanos);
  }

  private boolean lastsSince(RelationId source, long sinceNanos) {
    return nanosLeft(source, sinceNanos, FIRST_VERDICT_NANOS) > PlacementLimits.LONGEST_YIELD_NANOS;
  }

  /** Returns whether a backlog has not shrunk in a whole lap. */
  boolean grows(RelationId source) {
    return nanosLeft(source, Long.MIN_VALUE, PlacementLimits.LAP_NANOS) == Long.MAX_VALUE;
  }

  /** Notes that a backfill has had its part in the backlogs up to now. */
  void noteBackfill() {
    late.values()
        .forEach(samples -> backfillNanos = Math.max(backfillNanos, samples.getLast().nanos));
  }

  /** Returns whether a backlog {@link #grows}, in a lap without a backfill. */
  boolean growsByItself(RelationId source) {
    return grows(source) && requireNonNull(late.get(source)).getFirst().nanos > backfillNanos;
  }

  /** Returns 0 until the backlog has been watched for some time. */
  private long nanosLeft(RelationId source, long sinceNanos, long watchedNanos) {
    Deque<Sample> samples = late.get(source);
    if (samples == null) {
      return 0;
    }
    Sample last = samples.getLast();
    Sample first =
        samples.stream().filter(sample -> sample.nanos > sinceNanos).findFirst().orElse(last);
    long nanos = last.nanos - first.nanos;
    return nanos < watchedNanos
        ? 0
        : (long) ((double) last.events * nanos / Math.max(0, first.events - last.events));
  }
}
