package io.tidemark.worker.sources;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.ReaderMemory;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SourceStream;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.ddl.RecountedColumns;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.ReaderReport;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.plan.upstream.SlotOptions;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's reading of one stream. New views have {@link Replays}, which may not pass the live
 * cursor. Once one is level with that, the live cursor feeds its views too. Lanes may poll it at
 * once, but no poll may overlap {@link #open}.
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

  private final Clock clock;

  private SourceStream stream;
  private final SourcePosition live;
  private @Nullable Lateness lateness;
  private final Replays replays;

  /** Counts the times at which the live cursor may have got something to read. */
  private final AtomicLong chances = new AtomicLong();

  /** That count before the last poll that found nothing, if the reader announces what comes. */
  private volatile long quietAt = -1;

  /** What its first poll has to wait for, if no published view read it when it came. */
  private @Nullable OpeningTime opening;

  private Set<RelationId> liveViews = Set.of();
  private RejectionLedger ledger = new RejectionLedger(List.of());
  private ReaderReport liveNews = ReaderReport.NONE;
  private int livePolls;

  private boolean reading;
  private int reservedEvents;
  private boolean isPaced;
  private long heldNanos;

  SourceReading(
      Connectors connectors,
      Clock clock,
      SourceStream stream,
      Supplier<ReaderMemory> memories,
      Runnable onArrival,
      @Nullable OpeningTime opening) {
    this.opening = opening;
    this.clock = clock;
    this.stream = stream;
    live =
        new SourcePosition(
            connectors,
            stream,
            memories.get(),
            () -> {
              chances.incrementAndGet();
              onArrival.run();
            });
    replays =
        new Replays(() -> new SourcePosition(connectors, this.stream, memories.get(), onArrival));
    heldNanos = clock.nanos() - BETWEEN_MEETINGS_NANOS;
  }

  /** Prepares for an epoch. */
  synchronized void open(
      EpochPlan.Feed feed,
      @Nullable WatermarkPlan watermark,
      Catalog catalog,
      Function<RelationId, WantedColumns> wanted,
      int[] partitions,
      boolean rewinds,
      int lanes) {
    reading = feed.reading();
    reservedEvents = feed.reservedEvents();
    isPaced = feed.pace() != EpochPlan.Pace.FREE;
    chances.incrementAndGet();
    Set<Integer> before = feed.distinctReplays().isEmpty() ? Set.of() : live.positions().keySet();
    stream = catalog.stream(stream.id());
    Relation.Source source = stream.source();
    Map<RelationId, WantedColumns> columns = new HashMap<>();
    stream.relations().forEach(each -> columns.put(each.id(), wanted.apply(each.id()).live()));
    live.connectAs(stream);
    live.assign(feed.identity(), columns, partitions, feed.starts(), feed.orders(), rewinds);
    live.endAt(feed.ends());
    live.follow(feed.orders(), feed.starts());
    ledger = new RejectionLedger(feed.replays());
    liveNews = ReaderReport.NONE;
    // Until a view is published, the live cursor reads history for those that are being built.
    live.needsAllBefore(
        catalog.hasPublishedReader(stream.id())
            ? new long[0]
            : feed.distinctReplays().stream()
                .map(EpochPlan.Replay::wholeBefore)
                .max(
                    Comparator.comparingDouble(
                        offsets -> LongStream.of(offsets).asDoubleStream().sum()))
                .orElse(new long[0]));
    // A slot's reader that is only held back would have to begin its copy or its transaction anew.
    if (!reading && (!SlotOptions.areIn(source) || source.paused() || live.failure() != null)) {
      live.close();
    }
    if (watermark != null) {
      if (lateness == null || rewinds) {
        lateness = new Lateness(stream.id(), requireNonNull(Watermark.of(source)));
      }
      lateness.open(feed, watermark, source, requireNonNull(columns.get(stream.id())), partitions);
    }
    liveViews = new HashSet<>(catalog.inputs().readersOf(stream.id()));
    // An upsert source feeds a table of its own.
    liveViews.addAll(stream.relationIds());
    if (rewinds || feed.distinctReplays().isEmpty()) {
      replays.close();
    }
    if (!feed.distinctReplays().isEmpty()) {
      Map<Integer, Long> fed = live.positions();
      fed.keySet().retainAll(before);
      Map<RelationId, WantedColumns> replayed = new HashMap<>();
      columns.keySet().forEach(each -> replayed.put(each, wanted.apply(each).replayed()));
      replays.open(
          feed.replays(),
          partitions,
          lanes,
          fed,
          view -> kindOf(view, catalog),
          (cursor, replay, starts) -> {
            cursor.connectAs(
                catalog
                    .buildOf(replay.view())
                    .map(build -> stream.definedBy(new RecountedColumns(build).widenedIn(source)))
                    .orElse(stream));
            cursor.followAsReplay(feed.orders(), feed.starts());
            cursor.needsAllBefore(replay.wholeBefore());
            cursor.leaveOut(gapsOf(replay.view(), catalog));

            cursor.assign(feed.identity(), replayed, partitions, starts, ReaderOrders.NONE, false);
          });
      levelWatermarks();
      joinLevelReplays();
    }
  }

  /** Views of different builds stay apart, since a costly one would hold the others back. */
  private Object kindOf(RelationId view, Catalog catalog) {
    return List.of(
        catalog.buildOf(view).map(Build::id),
        gapsOf(view, catalog),
        Optional.ofNullable(lateness).flatMap(judge -> judge.watermarksOfSkipper(view)));
  }

  private List<SourceGaps.Gap> gapsOf(RelationId id, Catalog catalog) {
    return catalog.find(id).orElse(null) instanceof Relation.View view
        ? view.gapsIn(stream.id())
        : List.of();
  }

  private void levelWatermarks() {
    if (lateness != null) {
      for (Replays.Group group : replays.behind()) {
        lateness.level(group.views, group.cursor.positions(), live.positions());
      }
    }
  }

  /** Returns whether no poll would find anything, until a reader announces it. It takes no lock. */
  boolean isQuiet() {
    return quietAt == chances.get();
  }

  /** Reads a batch for the live views, and returns its size. */
  int pollLive(int maxEvents, long roomBytes, Dataflow dataflow) {
    long chance = chances.get();
    Ingestion sink;
    synchronized (this) {
      if (!reading || isHeldForMeeting() || (opening != null && !opening.isLeft())) {
        noteNothingAt(chance);
        return 0;
      }
      opening = null;
      livePolls++;
      sink =
          new Ingestion(
              dataflow,
              stream,
              liveViews::contains,
              new Ingestion.Live(ledger, replays.behind()),
              roomBytes);
    }
    int events = 0;
    try {
      events = poll(live, sink.maxEvents(maxEvents), sink);
      return events;
    } finally {
      endLivePoll(events, chance);
    }
  }

  private int poll(SourcePosition cursor, int maxEvents, Ingestion sink) {
    long startNanos = clock.threadCpuNanos();
    int most = Math.min(maxEvents, cursor.pace.events());
    int events =
        sink.dataflow()
            .read(
                sink.source().id(),
                () ->
                    lateness == null
                        ? cursor.poll(most, sink)
                        : lateness.poll(sink, judging -> cursor.poll(most, judging)));
    if (events > 0) {
      // A lane that waits for a CPU gains nothing from smaller batches.
      cursor.pace.observe(events, clock.threadCpuNanos() - startNanos);
    }
    return events;
  }

  private synchronized void endLivePoll(int events, long chance) {
    ReaderReport news = live.takeNews();
    liveNews = liveNews.plus(news);
    for (Replays.Group group : replays.joined()) {
      group.news = group.news.plus(news);
    }
    livePolls--;
    replays.allow((long) REPLAYED_PER_LIVE * events);
    if (events > 0) {
      chances.incrementAndGet();
    } else {
      noteNothingAt(chance);
    }
  }

  private void noteNothingAt(long chance) {
    if (polling() == Polling.NEVER) {
      quietAt = chance;
    }
  }

  /** Reads a batch for each group of views that replays history, and returns the total size. */
  int pollReplays(int maxEvents, long roomBytes, Dataflow dataflow) {
    int events = 0;
    for (Replays.Group group : replaying()) {
      long allowance;
      Ingestion.Role role;
      synchronized (this) {
        role = new Ingestion.Replaying(ledger, group.views);
        allowance = group.allowance;
        if (allowance <= 0 || !replays.behind().contains(group)) {
          continue;
        }
        group.cursor.limit(live.positions());
      }
      Ingestion sink = new Ingestion(dataflow, stream, group.views::contains, role, roomBytes);
      int read = poll(group.cursor, sink.maxEvents(Math.min(maxEvents, allowance)), sink);
      synchronized (this) {
        group.allowance -= read;
        group.news = group.news.plus(group.cursor.takeNews());
        replays.noteFindingsOf(group);
        joinLevelReplays();
      }
      events += read;
    }
    return events;
  }

  /** Returns how to find work that no reader announces, such as the end of a meeting. */
  synchronized Polling polling() {
    return replays.behind().isEmpty() ? live.polling() : Polling.OFTEN;
  }

  private synchronized List<Replays.Group> replaying() {
    return replays.behind();
  }

  /** Returns the most events that a live poll takes, for want of time. */
  int pacedEvents() {
    return live.pace.events();
  }

  RelationId id() {
    return stream.id();
  }

  void aimAt(long nanos) {
    live.aimAt(nanos);
  }

  int reservedEvents() {
    return reservedEvents;
  }

  /** Returns how many offsets the epoch has yet to pass. */
  long offsetsToEnds() {
    return isPaced ? live.offsetsToEnds() : 0;
  }

  /** Returns where all cursors stand. */
  synchronized List<EpochResult.Reading> readings() {
    List<EpochResult.Reading> readings = new ArrayList<>();
    readings.add(liveReading());
    replays.joined().forEach(group -> addReadings(group, live, readings));
    replays.behind().forEach(group -> addReadings(group, group.cursor, readings));
    return readings;
  }

  @Override
  public synchronized void close() {
    live.close();
    replays.close();
  }

  private EpochResult.Reading liveReading() {
    return new EpochResult.Reading(
        stream.id(),
        null,
        reading ? live.positions() : new TreeMap<>(),

        // Only the views that need those events fail, and the source does not stop.
        live.lacksEvents() ? null : live.failure(),
        live.obstacle(),
        live.isCutOff(),
        ledger.rejectedLive(),
        RejectedOffsets.Tally.ZERO,
        RejectedOffsets.Tally.ZERO,
        live.report(reading).plus(liveNews),
        lateness == null ? null : lateness.reportLive(),
        List.of());
  }

  private void addReadings(
      Replays.Group group, SourcePosition cursor, List<EpochResult.Reading> readings) {
    // They have met the same events, but their audits may begin at different offsets.
    Map<Object, List<RelationId>> byAudit = new LinkedHashMap<>();
    for (RelationId view : group.views) {
      byAudit
          .computeIfAbsent(
              List.of(
                  ledger.owedBy(view),
                  ledger.unmetBy(view),
                  Optional.ofNullable(lateness).map(judge -> judge.reportReplay(view))),
              _ -> new ArrayList<>())
          .add(view);
    }
    for (List<RelationId> alike : byAudit.values()) {
      RelationId view = alike.removeFirst();
      readings.add(
          new EpochResult.Reading(
              stream.id(),
              view,
              cursor.positions(),
              cursor.failure(),
              cursor.obstacle(),
              cursor.isCutOff(),
              RejectedOffsets.NONE,
              ledger.owedBy(view),
              ledger.unmetBy(view),
              replays.earlierFindings().plus(cursor.findings()).plus(group.news),
              lateness == null ? null : lateness.reportReplay(view),
              alike));
    }
  }

  private boolean isHeldForMeeting() {
    if (replays.behind().isEmpty() || !isAnyReplayClose()) {
      return false;
    }
    if (clock.nanos() - heldNanos >= BETWEEN_MEETINGS_NANOS) {
      heldNanos = clock.nanos();
    }
    return clock.nanos() - heldNanos < MEETING_NANOS;
  }

  private boolean isAnyReplayClose() {
    long livePosition = total(live);
    return replays.behind().stream()
        .anyMatch(group ->
            livePosition - total(group.cursor) < Math.min(MEETING_DISTANCE, group.allowance));
  }

  /** A live poll that is under way may yet take events, which it would not give to the views. */
  private void joinLevelReplays() {
    for (Replays.Group group : replays.behind()) {
      if (livePolls == 0 && group.cursor.positions().equals(live.positions())) {
        replays.join(group);
        liveViews = new HashSet<>(liveViews);
        liveViews.addAll(group.views);
      }
    }
  }

  private static long total(SourcePosition cursor) {
    return cursor.positions().values().stream().mapToLong(Long::longValue).sum();
  }
}
