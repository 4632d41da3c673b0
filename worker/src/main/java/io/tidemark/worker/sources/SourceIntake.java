package io.tidemark.worker.sources;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceReader;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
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
import org.jspecify.annotations.Nullable;

/**
 * One lane's reading of one source. A new view has a cursor of its own, which may not pass the live
 * one. Once the two are level, the live cursor feeds that view too.
 */
final class SourceIntake implements AutoCloseable {
  /**
   * A replay that runs at all may outpace the live cursor, or under overload it would never end.
   */
  static final int REPLAYED_PER_LIVE = 2;

  /**
   * A replay this close is met by holding the live cursor, which it could otherwise chase for ever.
   */
  private static final long MEETING_DISTANCE = 20_000;

  /** The longest that the live cursor is held in one epoch. */
  private static final long MEETING_NANOS = Duration.ofMillis(100).toNanos();

  private final Connectors connectors;
  private final Clock clock;
  private Relation.Source source;
  private final Cursor live;
  private final SortedMap<RelationId, Cursor> replays = new TreeMap<>();
  private final SortedSet<RelationId> joined = new TreeSet<>();
  private final Set<RelationId> liveViews = new HashSet<>();

  /** How many more events each replay that runs may read in this epoch. */
  private final Map<RelationId, Integer> allowances = new HashMap<>();

  private boolean reading;
  private long horizonMillis;
  private long openedNanos;

  SourceIntake(Connectors connectors, Clock clock, Relation.Source source) {
    this.connectors = connectors;
    this.clock = clock;
    this.source = source;
    this.live = new Cursor(connectors, source);
  }

  /** Prepares for an epoch. */
  void open(
      EpochPlan.Feed feed, Catalog catalog, BitSet columns, int[] partitions, boolean rewinds) {
    reading = feed.reading();
    horizonMillis = feed.horizonMillis();
    openedNanos = clock.nanos();
    source = (Relation.Source) catalog.get(source.id());
    live.connectAs(source);
    replays.values().forEach(replay -> replay.connectAs(source));
    live.assign(feed.identity(), columns, partitions, feed.starts(), feed.marks(), rewinds);
    live.needsDeletesSince(feed.deletesSinceMillis());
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
        allowances.put(replay.view(), replay.budget());
      }
      if (!joined.contains(replay.view())) {
        replays
            .computeIfAbsent(replay.view(), _ -> new Cursor(connectors, source))
            .assign(feed.identity(), columns, partitions, replay.starts(), new int[0], false);
      }
    }
    liveViews.clear();
    liveViews.addAll(joined);
    // An upsert source feeds a table of its own.
    liveViews.add(source.id());
    catalog.views().filter(view -> !view.building()).map(Relation::id).forEach(liveViews::add);
    joinLevelReplays();
  }

  /** Reads a batch for the live views, and returns its size. */
  int pollLive(int maxEvents, Dataflow dataflow) {
    if (!reading
        || (!allowances.isEmpty()
            && clock.nanos() - openedNanos < MEETING_NANOS
            && isAnyReplayClose())) {
      return 0;
    }
    int events =
        live.poll(
            maxEvents, horizonMillis, new Ingestion(dataflow, source, liveViews::contains, true));
    allowances.replaceAll((_, left) -> left + REPLAYED_PER_LIVE * events);
    return events;
  }

  /** Reads a batch for each view that replays history, and returns the total size. */
  int pollReplays(int maxEvents, Dataflow dataflow) {
    if (replays.isEmpty()) {
      return 0;
    }
    int events = 0;
    for (Map.Entry<RelationId, Cursor> replay : replays.entrySet()) {
      RelationId view = replay.getKey();
      int allowance = allowances.getOrDefault(view, 0);
      if (allowance > 0) {
        replay.getValue().limit(live.positions());
        Ingestion sink = new Ingestion(dataflow, source, view::equals, false);
        int read =
            replay.getValue().poll(Math.min(maxEvents, allowance), SourceReader.UNLIMITED, sink);
        allowances.put(view, allowance - read);
        events += read;
      }
    }
    joinLevelReplays();
    return events;
  }

  void aimAt(long nanos) {
    live.aimAt(nanos);
  }

  long horizonMillis() {
    return horizonMillis;
  }

  long oldestUnreadMillis() {
    return live.oldestUnreadMillis();
  }

  /** Returns where all cursors stand. */
  List<EpochResult.Reading> readings() {
    List<EpochResult.Reading> readings = new ArrayList<>();
    readings.add(reading(null, live));
    joined.forEach(view -> readings.add(reading(view, live)));
    replays.forEach((view, cursor) -> readings.add(reading(view, cursor)));
    return readings;
  }

  @Override
  public void close() {
    live.close();
    replays.values().forEach(Cursor::close);
  }

  private EpochResult.Reading reading(@Nullable RelationId view, Cursor cursor) {
    return new EpochResult.Reading(
        source.id(), view, cursor.positions(), cursor.marks(), cursor.failure(), cursor.obstacle());
  }

  private boolean isAnyReplayClose() {
    long livePosition = total(live);
    return replays.values().stream()
        .mapToLong(replay -> livePosition - total(replay))
        .anyMatch(gap -> gap > 0 && gap < MEETING_DISTANCE);
  }

  private void joinLevelReplays() {
    for (RelationId view : List.copyOf(replays.keySet())) {
      if (requireNonNull(replays.get(view)).positions().equals(live.positions())) {
        endReplay(view);
        joined.add(view);
        liveViews.add(view);
      }
    }
  }

  private void endReplay(RelationId view) {
    requireNonNull(replays.remove(view)).close();
  }

  private static long total(Cursor cursor) {
    return cursor.positions().values().stream().mapToLong(Long::longValue).sum();
  }
}
