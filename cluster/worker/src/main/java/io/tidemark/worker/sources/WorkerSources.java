package io.tidemark.worker.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.standard.ProgressParts;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.WatermarkPlan;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.TimeSlice;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that one worker reads. It outlives generations, so that a recovery seeks its readers back
 * rather than connecting them again. Lanes may poll it at once, and {@link SharedSources} keeps
 * their polls apart from the other calls.
 */
public final class WorkerSources {
  private static final int BATCH_EVENTS = 4096;

  private final Connectors connectors;
  private final Clock clock;
  private final int lanes;
  private final Runnable onArrival;
  private final SortedMap<RelationId, SourceReading> sources = new TreeMap<>();
  private final OpeningTime opening;
  private SourceReading[] all = {};
  private Set<RelationId> critical = Set.of();
  private long generation = -1;

  /** Makes the sources for one thread, which polls it regularly. */
  public WorkerSources(Connectors connectors, Clock clock) {
    this(connectors, clock, 1, () -> {});
  }

  WorkerSources(Connectors connectors, Clock clock, int lanes, Runnable onArrival) {
    this.lanes = lanes;
    this.onArrival = onArrival;
    this.connectors = connectors;
    this.clock = clock;
    opening = new OpeningTime(clock);
  }

  /**
   * Prepares for an epoch. The first of a generation takes all readers back to the commit.
   *
   * @param isOwn picks this worker among the {@linkplain EpochPlan.Feed#readers readers}
   */
  public void open(
      EpochPlan plan,
      Catalog catalog,
      Function<RelationId, WantedColumns> columnsRead,
      IntPredicate isOwn) {
    boolean rewinds = plan.stamp().generation() != generation;
    generation = plan.stamp().generation();
    opening.renew();
    retain(plan.feeds().stream().map(EpochPlan.Feed::source).collect(Collectors.toSet()));
    for (EpochPlan.Feed feed : plan.feeds()) {
      int[] partitions =
          IntStream.range(0, feed.readers().length)
              .filter(partition -> isOwn.test(feed.readers()[partition]))
              .toArray();
      SourceReading reading =
          sources.computeIfAbsent(
              feed.source(),
              id ->
                  new SourceReading(
                      connectors,
                      clock,
                      catalog.stream(id),
                      () -> ProgressParts.memoryFor(feed.orders()),
                      onArrival,
                      catalog.hasPublishedReader(id) ? null : opening));

      WatermarkPlan watermark = plan.watermarks().get(feed.source());
      reading.open(feed, watermark, catalog, columnsRead, partitions, rewinds, lanes);
    }
    all = sources.values().toArray(SourceReading[]::new);
    critical =
        plan.feeds().stream()
            .filter(EpochPlan.Feed::isCritical)
            .map(EpochPlan.Feed::source)
            .collect(Collectors.toSet());
  }

  /** Returns how many offsets the paced sources, critical or not, have left before their ends. */
  public long offsetsToEnds(boolean isCritical) {
    return Stream.of(all)
        .filter(source -> critical.contains(source.id()) == isCritical)
        .mapToLong(SourceReading::offsetsToEnds)
        .sum();
  }

  /**
   * Reads a batch, of no more than the budget, from each source for the live views, and returns the
   * number of events.
   *
   * @param roomBytes how much the views may make of them, whatever they contain
   */
  public int poll(Dataflow dataflow, int budget, long roomBytes) {
    return pollExcept(_ -> false, dataflow, budget, roomBytes);
  }

  /** Does the same for only the sources that critical views wait for, or for only the others. */
  public int poll(boolean isCritical, Dataflow dataflow, int budget, long roomBytes) {
    return critical.size() == (isCritical ? 0 : all.length)
        ? 0
        : pollExcept(
            source -> critical.contains(source.id()) != isCritical, dataflow, budget, roomBytes);
  }

  private int pollExcept(
      Predicate<SourceReading> skipped, Dataflow dataflow, int budget, long roomBytes) {
    List<SourceReading> awake = awake();
    long share = shareOf(roomBytes, awake);
    awake.removeIf(skipped);
    int batch = Math.min(BATCH_EVENTS, budget);
    int events = 0;
    for (SourceReading source : awake) {
      events += source.pollLive(batch, share, dataflow);
      TimeSlice.check();
    }
    return events;
  }

  /** Polls the sources whose reserve is more than the lane has used of all reserves. */
  public int pollReserved(Dataflow dataflow, int usedEvents, long roomBytes) {
    int events = 0;
    List<SourceReading> awake = awake();
    for (SourceReading source : awake) {
      int left = source.reservedEvents() - usedEvents - events;
      events += left > 0 ? source.pollLive(left, shareOf(roomBytes, awake), dataflow) : 0;
    }
    return events;
  }

  /**
   * Reads a batch of history for each new view that has budget left, and returns the number of
   * events.
   */
  public int pollReplays(Dataflow dataflow, long roomBytes) {
    int events = 0;
    List<SourceReading> awake = awake();
    for (SourceReading source : awake) {
      events +=
          source.pollReplays(
              SourceReading.REPLAYED_PER_LIVE * BATCH_EVENTS, shareOf(roomBytes, awake), dataflow);
    }
    return events;
  }

  /** Returns how many events the smallest of the batches that fill some room has. */
  public int smallestBatch(Dataflow dataflow, long roomBytes) {
    int events = BATCH_EVENTS;
    List<SourceReading> awake = awake();
    for (SourceReading source : awake) {
      int fitting = dataflow.costOf(source.id()).rowsIn(shareOf(roomBytes, awake));
      events = Math.min(events, Math.min(fitting, source.pacedEvents()));
    }
    return events;
  }

  private static long shareOf(long roomBytes, List<SourceReading> awake) {
    return roomBytes / Math.max(1, awake.size());
  }

  /** Returns the sources that may have something to read. The others take neither time nor room. */
  private List<SourceReading> awake() {
    List<SourceReading> awake = new ArrayList<>();
    for (SourceReading source : all) {
      if (!source.isQuiet()) {
        awake.add(source);
      }
    }
    return awake;
  }

  /** See {@link SourceReader#aimAt}. */
  public void aimAt(long nanos) {
    sources.values().forEach(source -> source.aimAt(nanos));
  }

  Polling polling() {
    return awake().stream().map(SourceReading::polling).reduce(Polling.NEVER, Polling::atLeast);
  }

  public List<EpochResult.Reading> readings() {
    return sources.values().stream().flatMap(source -> source.readings().stream()).toList();
  }

  /** Closes all readers. */
  public void clear() {
    retain(Set.of());
  }

  private void retain(Set<RelationId> kept) {
    sources.forEach((id, source) -> {
      if (!kept.contains(id)) {
        source.close();
      }
    });
    sources.keySet().retainAll(kept);
    all = sources.values().toArray(SourceReading[]::new);
  }
}
