package io.tidemark.coordinator.sources;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.MirrorCheck;
import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.standard.ProgressParts;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's view of what the sources' logs hold. */
public final class SourceWatch implements AutoCloseable {
  /** How long a source may take to answer at first before it counts as unreachable. */
  static final Duration FIRST_ANSWER = Duration.ofSeconds(3);

  /** A busy machine or an election among the brokers makes a source unreachable for less long. */
  static final Duration OUTAGE = Duration.ofSeconds(15);

  /**
   * A leader that has never had an answer waits longer, or the lead would race round in an outage.
   */
  private static final Duration OUTAGE_FROM_THE_START = Duration.ofMinutes(2);

  /** A monitor's finding outlives the log by more than a reader takes to give up. */
  private static final long RECENT_MILLIS = 1000;

  public final TruncationChecks truncations;

  private final Clock clock;
  private final Connectors connectors;
  private final SortedMap<RelationId, Watched> watched = new TreeMap<>();
  private final SortedMap<RelationId, String> obstacles = new TreeMap<>();

  /** Since when each of those has had one. */
  private final SortedMap<RelationId, Long> obstructedNanos = new TreeMap<>();

  private final SortedMap<RelationId, Long> unreachableNanos = new TreeMap<>();
  private final SortedMap<RelationId, TrialRead> trials = new TreeMap<>();

  private final SortedMap<RelationId, Comparison> comparisons = new TreeMap<>();
  private final Map<RelationId, ArchiveWatch> archives = new HashMap<>();
  private List<NodeId> betterPlaced = List.of();
  private int lastStartedId;

  /** Whether neither this node's worker nor any of its monitors reaches a source. */
  private boolean blind;

  /** The sources whose monitors have had an answer under this leader. */
  private final Set<RelationId> seen = new HashSet<>();

  /** Those of which workers have read events since their monitors had the last one. */
  private final SortedSet<RelationId> readByOthers = new TreeSet<>();

  private record Comparison(Map<String, String> options, long[] offsets, MirrorCheck check) {}

  private record Watched(
      Map<String, String> options,
      SourceMonitor monitor,
      long sinceNanos,
      LogEnds ends,
      WatermarkCeiling ceiling,
      ProgressKeeper keeper,
      SourceGuard guard) {}

  public SourceWatch(Clock clock, Connectors connectors) {
    this.clock = clock;
    this.connectors = connectors;
    truncations = new TruncationChecks(clock);
  }

  /** Returns the sources that users created. */
  public static List<Relation.Source> sourcesOf(Catalog catalog) {
    return catalog.sources();
  }

  /** Watches the catalog's sources and no others, and notes where their logs end. */
  public void follow(Catalog catalog) {
    for (RelationId source : List.copyOf(watched.keySet())) {

      if (!(catalog.find(source).orElse(null) instanceof Relation.Source current
          && current.options().equals(requireNonNull(watched.get(source)).options))) {
        requireNonNull(watched.remove(source)).guard.close();
        unreachableNanos.remove(source);
        seen.remove(source);
        readByOthers.remove(source);
        endTrial(source);
      }
    }
    archives.keySet().removeIf(source -> catalog.find(source).isEmpty());
    for (Relation.Source source : sourcesOf(catalog)) {
      begin(source);
      SourceMonitor.Listing listing = listing(source.id());
      if (listing != null) {
        listing.follow(source);
      }
      if (found(source.id()) != null) {
        seen.add(source.id());
      }
      if (isUnreachable(source.id())) {
        unreachableNanos.putIfAbsent(source.id(), clock.nanos());
      } else {
        unreachableNanos.remove(source.id());
      }
    }
    look();
  }

  /** Watches a source, unless it is watched already. */
  public void begin(Relation.Source source) {
    watched.computeIfAbsent(
        source.id(),
        _ -> {
          SourceGuard guard = new SourceGuard(source, () -> open(source));
          return new Watched(
              source.options(),
              guard.monitor,
              clock.nanos(),
              new LogEnds(),
              new WatermarkCeiling(clock),
              guard.keeper,
              guard);
        });
  }

  private SourceMonitor open(Relation.Source source) {
    ArchiveOptions archive = ArchiveOptions.of(source);
    archives.compute(
        source.id(), (_, earlier) -> archive == null ? null : new ArchiveWatch(archive, earlier));
    return connectors.monitor(source);
  }

  /** Calls a source's connector. If that throws, it returns null, and the source is stopped. */
  public <T> @Nullable T attempt(Relation.Source source, Supplier<@Nullable T> call) {
    begin(source);
    return requireNonNull(watched.get(source.id())).guard.attempt(call);
  }

  /** Returns whether a connector has thrown, so that the epochs under way must not commit. */
  public boolean hasNewFaults() {
    return watched.values().stream().anyMatch(entry -> entry.guard.hasNewFault());
  }

  /** Returns what each such connector has thrown. The caller has to stop those sources. */
  public SortedMap<RelationId, String> takeFaults() {
    SortedMap<RelationId, String> faults = new TreeMap<>();
    watched.forEach((source, entry) -> {
      if (entry.guard.hasNewFault()) {
        faults.put(source, entry.guard.report());
      }
    });
    return faults;
  }

  /** Gives the connectors of such sources another try, once those have been resumed. */
  public void renew(Catalog catalog, Predicate<RelationId> isStopped) {
    for (Relation.Source source : sourcesOf(catalog)) {
      Watched entry = watched.get(source.id());
      if (entry != null && entry.guard.isReported() && !isStopped.test(source.id())) {
        requireNonNull(watched.remove(source.id())).guard.close();
        begin(source);
      }
    }
  }

  public SourceMonitor.Finding finding(RelationId source) {
    Watched entry = watched.get(source);
    SourceMonitor.Finding finding =
        entry == null
            ? new SourceMonitor.Unreachable("it is not watched yet")
            : entry.monitor.latest();
    ArchiveWatch archive = archives.get(source);
    return archive != null && finding instanceof SourceMonitor.Found found
        ? found.beside(archive.beside(History.of(found).logStarts()))
        : finding;
  }

  /** See {@link SourceMonitor#listing}. */
  public SourceMonitor.@Nullable Listing listing(RelationId source) {
    Watched entry = watched.get(source);
    return entry == null ? null : entry.guard.listing();
  }

  /** Has a source of files look for new ones soon. */
  public void askForLook(RelationId source) {
    SourceMonitor.Listing listing = listing(source);
    if (listing != null) {
      var _ = listing.isWholeAsOf(clock.wallMillis());
    }
  }

  /** Notes that a view begins its backfill, which no committed epoch shows yet. */
  public void noteStart(RelationId view) {
    lastStartedId = Math.max(lastStartedId, view.value());
  }

  boolean mayHaveStarted(RelationId view) {
    return view.value() <= lastStartedId;
  }

  /** Returns null if the source has no archive, or is not watched yet. */
  @Nullable ArchiveWatch archive(RelationId source) {
    return archives.get(source);
  }

  /** See {@link SourceMonitor#latestOfLog}. */
  public SourceMonitor.Finding logFinding(RelationId source) {
    Watched entry = watched.get(source);
    return entry == null ? finding(source) : entry.monitor.latestOfLog();
  }

  public SourceMonitor.@Nullable Found found(RelationId source) {
    return finding(source) instanceof SourceMonitor.Found found ? found : null;
  }

  /** See {@link Connectors#hasOneReader}. */
  public boolean hasOneReader(Relation.Source source) {
    return connectors.hasOneReader(source);
  }

  public History history(RelationId source) {
    return History.of(found(source));
  }

  public SourceMonitor.@Nullable Sighting sighting(RelationId source) {
    Watched entry = watched.get(source);
    return entry == null ? null : entry.monitor.sighting();
  }

  /** Returns a source's {@link SourceProgress#sightedMillis}. */
  public long sightedMillis(RelationId source, String identity, long nowMillis) {
    SourceMonitor.Sighting last = sighting(source);
    return last != null && last.identity().equals(identity) && last.askedMillis() <= nowMillis
        ? last.askedMillis()
        : 0;
  }

  /** Notes where the logs end, also while an epoch is long. See {@link ProgressKeeper#look}. */
  public void look() {
    watched.forEach((_, entry) -> {
      if (entry.monitor.latest() instanceof SourceMonitor.Found found) {
        entry.ends.add(found, clock.wallMillis());
      }
      entry.keeper.look();
    });
  }

  /** Returns a source's keeper, or one that knows nothing if the source is not watched. */
  public ProgressKeeper keeper(RelationId source) {
    Watched entry = watched.get(source);
    return entry == null ? ProgressKeeper.NONE : entry.keeper;
  }

  /** Returns that keeper without its guard, for those who need its class. */
  public ProgressKeeper ownKeeper(RelationId source) {
    Watched entry = watched.get(source);
    return entry == null ? ProgressKeeper.NONE : entry.guard.ownKeeper();
  }

  /** Returns the keeper for a planned epoch, whose source may have been dropped since. */
  public ProgressKeeper keeper(EpochPlan.Feed feed) {
    Watched entry = watched.get(feed.source());
    return entry == null ? ProgressParts.unwatchedKeeperFor(feed.orders()) : entry.keeper;
  }

  /** See {@link SourceMonitor#hasBegunAt}. */
  public void hasBegunAt(RelationId source, long[] offsets) {
    requireNonNull(watched.get(source)).monitor.hasBegunAt(offsets);
  }

  public WatermarkCeiling ceiling(RelationId source) {
    Watched entry = watched.get(source);
    return entry == null ? new WatermarkCeiling(clock) : entry.ceiling;
  }

  public @Nullable LogEnds ends(RelationId source) {
    Watched entry = watched.get(source);
    return entry == null ? null : entry.ends;
  }

  /** Returns the source's trial, and begins one of these partitions if none is under way. */
  TrialRead trial(Relation.Source source, SourceProgress progress, IntPredicate partitions) {
    return trials.computeIfAbsent(
        source.id(),
        id -> {
          long[] starts = source.gaps().past(progress.offsets());
          ProgressKeeper.Start start =
              new ProgressKeeper.Start(
                  source, progress, starts, true, progress.completeMillis(), clock.wallMillis());
          return new TrialRead(
              connectors,
              source,
              progress.identity(),
              starts,
              keeper(id).ordersForTrial(start),
              partitions);
        });
  }

  /**
   * Begins a trial at another source's offsets, which needs no record. The caller has to close it.
   */
  public TrialRead trialAt(Relation.Source source, SourceProgress other) {
    return new TrialRead(
        connectors,
        source,
        other.identity(),
        other.offsets(),
        other.connector().ordersToGoOn(),
        _ -> true);
  }

  /** Returns whether a source's present options are known to lead to the log that it has read. */
  boolean isReading(Relation.Source source, SourceProgress progress) {
    Watched entry = watched.get(source.id());
    return entry != null
        && entry.options.equals(source.options())
        && entry.monitor.latestOfLog() instanceof SourceMonitor.Found found
        && found.identity().equals(progress.identity());
  }

  /**
   * Takes the comparison with a mirror a step further. It begins anew if the source has changed.
   */
  MirrorCheck.@Nullable Finding compareMirror(Relation.Source source, SourceProgress progress) {
    Comparison known = comparisons.get(source.id());
    if (known == null
        || !known.options.equals(source.options())
        || !Arrays.equals(known.offsets, progress.offsets())) {
      endTrial(source.id());
      known =
          new Comparison(
              source.options(), progress.offsets(), connectors.checkMirror(source, progress));
      comparisons.put(source.id(), known);
    }
    return known.check.step();
  }

  void endTrial(RelationId source) {
    Comparison comparison = comparisons.remove(source);
    if (comparison != null) {
      comparison.check.close();
    }
    TrialRead trial = trials.remove(source);
    if (trial != null) {
      trial.close();
    }
  }

  /** Takes from an epoch's readings which sources wait although their logs answer. */
  public void noteObstacles(Stream<EpochResult.Reading> readings) {
    obstacles.clear();
    readings.forEach(reading -> {
      if (reading.obstacle() != null) {
        obstacles.putIfAbsent(reading.source(), reading.obstacle());
      }
    });
    obstructedNanos.keySet().retainAll(obstacles.keySet());
    obstacles.keySet().forEach(source -> obstructedNanos.putIfAbsent(source, clock.nanos()));
  }

  /** Returns whether the source's log has not answered within the last second. */
  boolean isSilent(RelationId source) {
    SourceMonitor.Found found = found(source);
    return found == null || clock.wallMillis() - found.askedMillis() > RECENT_MILLIS;
  }

  /** Notes whether this node's own worker was cut off in an epoch, and which workers read. */
  public void noteAccess(boolean ownCutOff, Map<RelationId, List<NodeId>> advancing) {
    List<NodeId> reaching = advancing.values().stream().flatMap(List::stream).toList();
    blind = (blind || ownCutOff) && watched.keySet().stream().allMatch(this::isSilent);
    readByOthers.addAll(advancing.keySet());
    readByOthers.removeIf(source -> found(source) != null || !isUnreachable(source));
    if (!blind || !reaching.isEmpty()) {
      betterPlaced = blind ? reaching : List.of();
    }
  }

  /**
   * Returns the nodes that should rather lead, because this one reaches no source and they do. Only
   * the leader's monitors can prove the tables fresh.
   */
  public List<NodeId> betterPlaced() {
    return betterPlaced;
  }

  /** Returns whether this node has long failed to reach a source of which workers read events. */
  public boolean seemsCutOff() {
    return readByOthers.stream()
        .anyMatch(
            source -> isDownFor(source, seen.contains(source) ? OUTAGE : OUTAGE_FROM_THE_START));
  }

  /** Returns why one of the source's readers waits, if one does. */
  public @Nullable String obstacle(RelationId source) {
    return obstacles.get(source);
  }

  /**
   * Returns whether the source, or one of its readers, has had time to get an answer and has none.
   */
  public boolean isUnreachable(RelationId source) {
    Watched entry = watched.get(source);
    return clock.nanos() - obstructedNanos.getOrDefault(source, clock.nanos())
            > FIRST_ANSWER.toNanos()
        || (entry != null
            && found(source) == null
            && clock.nanos() - entry.sinceNanos > FIRST_ANSWER.toNanos());
  }

  /**
   * Returns what keeps a source that {@linkplain #isUnreachable is unreachable} from being read.
   */
  public String whyUnreachable(RelationId source) {
    return finding(source) instanceof SourceMonitor.Unreachable(String reason, _)
        ? reason
        : obstacles.getOrDefault(source, "it gives no answer");
  }

  /** Returns whether the source has been unreachable, without a break, for too long to wait on. */
  public boolean isDown(RelationId source) {
    return isDownFor(source, OUTAGE);
  }

  private boolean isDownFor(RelationId source, Duration time) {
    return isUnreachable(source)
        && clock.nanos() - unreachableNanos.getOrDefault(source, clock.nanos()) > time.toNanos();
  }

  @Override
  public void close() {
    follow(Catalog.EMPTY);
    truncations.retain(List.of());
  }
}
