package io.tidemark.coordinator.sinks;

import io.tidemark.coordinator.placement.SinkBacklog;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.protocol.ToCoordinator.SliceStatus;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Chooses the backlogs that are deleted, because sources and writes would wait for the disks. */
final class BacklogRoom {
  /** The space of one backlog takes a while to come free, and may be enough. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  private final Clock clock;
  private final WorkerHeartbeats workers;

  /** By second, how much each backlog has grown or shrunk in it. */
  private final NavigableMap<Long, Map<RelationId, Long>> growth = new TreeMap<>();

  private @Nullable RelationId chosen;
  private long chosenNanos;

  BacklogRoom(Clock clock, WorkerHeartbeats workers) {
    this.clock = clock;
    this.workers = workers;
    chosenNanos = clock.nanos() - PAUSE_NANOS;
  }

  /** Takes two reports of a slice that follow each other. */
  void note(SliceStatus before, SliceStatus now) {
    // A slice that cannot be read reports nothing, and what is not owed may still be taken back.
    if (before.backlogBytes() > 0 && isAllOwed(before) && isAllOwed(now)) {
      recentGrowth()
          .computeIfAbsent(second(), _ -> new HashMap<>())
          .merge(now.sink(), now.backlogBytes() - before.backlogBytes(), Long::sum);
    }
  }

  private static boolean isAllOwed(SliceStatus status) {
    return status.owedBytes() == status.backlogBytes();
  }

  /** Takes the sizes of the backlogs that may grow, by the ids of their sinks' first versions. */
  void review(Map<RelationId, Long> bytes) {
    workers.exemptFromHogs(bytes.keySet());
    chosen = null;
    if (bytes.isEmpty() || clock.nanos() - chosenNanos < PAUSE_NANOS) {
      return;
    }
    Map<RelationId, SinkBacklog> backlogs = new HashMap<>();
    bytes.forEach((sink, size) -> backlogs.put(sink, new SinkBacklog(size, grownBytes(sink))));
    chosen = workers.largestOnAShortDisk(backlogs).orElse(null);
    if (chosen != null) {
      chosenNanos = clock.nanos();
    }
  }

  boolean mustGiveWay(RelationId sink) {
    return sink.equals(chosen);
  }

  private long grownBytes(RelationId sink) {
    return recentGrowth().values().stream().mapToLong(each -> each.getOrDefault(sink, 0L)).sum();
  }

  private Map<Long, Map<RelationId, Long>> recentGrowth() {
    growth.headMap(second() - SinkBacklog.GRACE.toSeconds()).clear();
    return growth;
  }

  private long second() {
    return Duration.ofNanos(clock.nanos()).toSeconds();
  }
}
