package io.tidemark.worker.sources;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.SourceReader;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.LogHoles;
import io.tidemark.plan.RejectedOffsets;
import io.tidemark.plan.Relation;
import io.tidemark.plan.WantedColumns;
import io.tidemark.plan.Watermark;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.WatermarkPlan;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's reading of one source. A new view has a cursor of its own, which may not pass the
 * live one. Once the two are level, the live cursor feeds that view too. Lanes may poll it at once,
 * but no poll may overlap {@link #open}.
 */
final class SourceReading implements AutoCloseable {
  /**
   * A replay that runs at all may outpace the live cursor, or under overload it would never end.
   */
  static final int REPLAYED_PER_LIVE = 2;

  /**
   * A replay this close is met by holding the live cursor, which it could otherwise chase for ever.
   */
  private static final long MEETING_DISTANCE = 100_000;

  /** The longest that the live cursor is held at a time. */
  private static final long MEETING_NANOS = Duration.ofMillis(100).toNanos();

  private static final long BETWEEN_MEETINGS_NANOS = Duration.ofMillis(400).toNanos();

  private final Connectors connectors;
  private final Clock clock;
  private final Runnable onArrival;
  private Relation.Source source;
  private final SourcePosition live;
  private @Nullable Lateness lateness;
  private final SortedMap<RelationId, SourcePosition> replays = new TreeMap<>();
  private final SortedSet<RelationId> joined = new TreeSet<>();

  /** The cursors of replays that have joined, which a lane may still be polling. */
  private final List<SourcePosition> retired = new ArrayList<>();

  /** What those have met. */
  private LogHoles replayedHoles = LogHoles.NONE;

  private Set<RelationId> liveViews = Set.of();
  private RejectionLedger ledger = new RejectionLedger(List.of());
  private int livePolls;

  /** How many more events each replay that runs may read in this epoch. */
  private final Map<RelationId, Long> allowances = new HashMap<>();

  private boolean reading;
  private int reservedEvents;
  private long horizonMillis;
  private long heldNanos;

  SourceReading(Connectors connectors, Clock clock, Relation.Source source, Runnable onArrival) {
    this.onArrival = onArrival;
    this.connectors = connectors;
    this.clock = clock;
    this.source = source;
    live = new SourcePosition(connectors, source, onArrival);
    heldNanos = clock.nanos() - BETWEEN_MEETINGS_NANOS;
  }

  /** Prepares for an epoch. */
  synchronized void open(
      EpochPlan.Feed feed,
      Catalog catalog,
      WantedColumns columns,
      int[] partitions,
      boolean rewinds,
      int lanes) {
    reading = feed.reading();
    reservedEvents = feed.reservedEvents();
    horizonMillis = feed.horizonMillis();
    closeRetired();
    SortedMap<Integer, Long> before = live.positions();
    source = (Relation.Source) catalog.get(source.id());
    live.connectAs(source);
    replays.values().forEach(replay -> replay.connectAs(source));
    live.assign(feed.identity(), columns, partitions, feed.starts(), feed.marks(), rewinds);
    live.endAt(feed.ends());
    live.needs(feed.deletes());
    if (feed.holes() != null) {
      live.watch(feed.holes(), feed.starts());
    }
    ledger = new RejectionLedger(feed.replays());
    // Until a view is published, the live cursor reads history for those that are being built.
    live.needsAllBefore(
        catalog.hasPublishedReader(source.id())
            ? new long[0]
            : feed.replays().stream()
                .map(EpochPlan.Replay::wholeBefore)
                .max(
                    Comparator.comparingDouble(
                        offsets -> LongStream.of(offsets).asDoubleStream().sum()))
                .orElse(new long[0]));
    if (!reading) {
      live.close();
    }
    Set<RelationId> building =
        rewinds
            ? Set.of()
            : feed.replays().stream().map(EpochPlan.Replay::view).collect(Collectors.toSet());
    joined.retainAll(building);
    List.copyOf(replays.keySet()).stream()
        .filter(view -> !building.contains(view))
        .forEach(this::endReplay);
    allowances.clear();
    for (EpochPlan.Replay replay : feed.replays()) {
      if (replay.budget() > 0) {
        allowances.put(replay.view(), (long) lanes * replay.budget());
      }
      long[] starts = replay.starts().clone();
      if (joined.remove(replay.view())) {
        // It joins again below, unless it is behind in a partition that has just come here.
        SortedMap<Integer, Long> now = live.positions();
        before.keySet().stream()
            .filter(now::containsKey)
            .forEach(p -> starts[p] = requireNonNull(now.get(p)));
      }
      SourcePosition cursor =
          replays.computeIfAbsent(
              replay.view(), _ -> new SourcePosition(connectors, source, onArrival));
      cursor.needs(feed.deletes().forReplay());
      cursor.needsAllBefore(replay.wholeBefore());
      cursor.expectBefore(new Places(feed.starts(), feed.marks()));
      cursor.assign(feed.identity(), columns, partitions, starts, new int[0], false);
    }
    Set<RelationId> views = new HashSet<>();
    // An upsert source feeds a table of its own.
    views.add(source.id());
    views.addAll(catalog.inputs().readersOf(source.id()));
    liveViews = views;
    joinLevelReplays();
  }

  /** Has the events of the epoch that was just opened judged by their times. */
  synchronized void judgeBy(
      WatermarkPlan plan,
      EpochPlan.Feed feed,
      WantedColumns columns,
      int[] partitions,
      boolean rewinds) {
    if (lateness == null || rewinds) {
      lateness = new Lateness(source.id(), requireNonNull(Watermark.of(source)));
    }
    lateness.open(feed, plan, source, columns, partitions);
    SortedMap<Integer, Long> reached = live.positions();
    for (EpochPlan.Replay replay : feed.replays()) {
      lateness.level(replay.view(), replays.getOrDefault(replay.view(), live).positions(), reached);
    }
  }

  /** Reads a batch for the live views, and returns its size. */
  int pollLive(int maxEvents, long roomBytes, Dataflow dataflow) {
    Ingestion sink;
    synchronized (this) {
      if (!reading || isHeldForMeeting()) {
        return 0;
      }
      livePolls++;
      sink =
          new Ingestion(
              dataflow,
              source,
              liveViews::contains,
              new Ingestion.Live(ledger, replayingViews()),
              roomBytes);
    }
    int events = 0;
    try {
      events = poll(live, sink.maxEvents(maxEvents), horizonMillis, sink);
      return events;
    } finally {
      endLivePoll(events);
    }
  }

  private int poll(SourcePosition cursor, int maxEvents, long horizon, Ingestion sink) {
    long startNanos = clock.nanos();
    int most = Math.min(maxEvents, cursor.pace.events());
    int events =
        sink.dataflow()
            .read(
                sink.source().id(),
                () ->
                    lateness == null
                        ? cursor.poll(most, horizon, sink)
                        : lateness.poll(sink, judging -> cursor.poll(most, horizon, judging)));
    cursor.pace.observe(events, clock.nanos() - startNanos);
    return events;
  }

  private synchronized void endLivePoll(int events) {
    livePolls--;
    allowances.replaceAll((_, left) -> left + (long) REPLAYED_PER_LIVE * events);
  }

  /** Reads a batch for each view that replays history, and returns the total size. */
  int pollReplays(int maxEvents, long roomBytes, Dataflow dataflow) {
    int events = 0;
    for (RelationId view : replayingViews()) {
      SourcePosition replay;
      long allowance;
      Ingestion.Role role;
      synchronized (this) {
        role = new Ingestion.Replaying(ledger, view);
        replay = replays.get(view);
        allowance = allowances.getOrDefault(view, 0L);
        if (replay == null || allowance <= 0) {
          continue;
        }
        replay.limit(live.positions());
      }
      Ingestion sink = new Ingestion(dataflow, source, view::equals, role, roomBytes);
      int read =
          poll(
              replay, sink.maxEvents(Math.min(maxEvents, allowance)), SourceReader.UNLIMITED, sink);
      synchronized (this) {
        allowances.computeIfPresent(view, (_, left) -> left - read);
        joinLevelReplays();
      }
      events += read;
    }
    return events;
  }

  /** Returns how to find work that no reader announces, such as the end of a meeting. */
  synchronized Polling polling() {
    return replays.isEmpty() ? live.polling() : Polling.OFTEN;
  }

  private synchronized List<RelationId> replayingViews() {
    return List.copyOf(replays.keySet());
  }

  /** Returns the most events that a live poll takes, for want of time. */
  int pacedEvents() {
    return live.pace.events();
  }

  void aimAt(long nanos) {
    live.aimAt(nanos);
  }

  int reservedEvents() {
    return reservedEvents;
  }

  long horizonMillis() {
    return horizonMillis;
  }

  long oldestUnreadMillis() {
    return live.oldestUnreadMillis();
  }

  /** Returns where all cursors stand. */
  synchronized List<EpochResult.Reading> readings() {
    List<EpochResult.Reading> readings = new ArrayList<>();
    readings.add(reading(null, live));
    joined.forEach(view -> readings.add(reading(view, live)));
    replays.forEach((view, cursor) -> readings.add(reading(view, cursor)));
    return readings;
  }

  @Override
  public synchronized void close() {
    closeRetired();
    live.close();
    replays.values().forEach(SourcePosition::close);
  }

  private EpochResult.Reading reading(@Nullable RelationId view, SourcePosition cursor) {
    // Each heartbeat repeats the readings, so they leave out offsets that cannot have moved.
    boolean stands = view == null && !reading;
    return new EpochResult.Reading(
        source.id(),
        view,
        stands ? new TreeMap<>() : cursor.positions(),
        stands ? new TreeMap<>() : cursor.marks(),
        // Only the views that need those events fail, and the source does not stop.
        view == null && cursor.lacksEvents() ? null : cursor.failure(),
        cursor.obstacle(),
        cursor.isCutOff(),
        view == null ? ledger.rejectedLive() : RejectedOffsets.NONE,
        view == null ? RejectedOffsets.Tally.ZERO : ledger.owedBy(view),
        view == null ? RejectedOffsets.Tally.ZERO : ledger.unmetBy(view),
        view == null ? cursor.holes() : replayedHoles.plus(cursor.holes()),
        lateness == null
            ? null
            : view == null ? lateness.reportLive() : lateness.reportReplay(view));
  }

  private boolean isHeldForMeeting() {
    if (replays.isEmpty() || !isAnyReplayClose()) {
      return false;
    }
    if (clock.nanos() - heldNanos >= BETWEEN_MEETINGS_NANOS) {
      heldNanos = clock.nanos();
    }
    return clock.nanos() - heldNanos < MEETING_NANOS;
  }

  private boolean isAnyReplayClose() {
    long livePosition = total(live);
    return replays.entrySet().stream()
        .anyMatch(replay ->
            livePosition - total(replay.getValue())
                < Math.min(MEETING_DISTANCE, allowances.getOrDefault(replay.getKey(), 0L)));
  }

  /** A live poll that is under way may yet take events, which it would not give to the view. */
  private void joinLevelReplays() {
    for (RelationId view : livePolls > 0 ? List.<RelationId>of() : replayingViews()) {
      if (requireNonNull(replays.get(view)).positions().equals(live.positions())) {
        retired.add(requireNonNull(replays.remove(view)));
        replayedHoles = replayedHoles.plus(retired.getLast().holes());
        joined.add(view);
        liveViews = new HashSet<>(liveViews);
        liveViews.add(view);
      }
    }
  }

  private void closeRetired() {
    retired.forEach(SourcePosition::close);
    retired.clear();
  }

  private void endReplay(RelationId view) {
    requireNonNull(replays.remove(view)).close();
  }

  private static long total(SourcePosition cursor) {
    return cursor.positions().values().stream().mapToLong(Long::longValue).sum();
  }
}
