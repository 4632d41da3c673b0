package io.tidemark.coordinator.sinks;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the backlogs that are deleted, because sources and writes would wait for the disks. */
final class BacklogRoom {
  /** The space of one backlog takes a while to come free, and may be enough. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  private final Clock clock;
  private final WorkerHeartbeats workers;
  private @Nullable RelationId chosen;
  private long chosenNanos;

  BacklogRoom(Clock clock, WorkerHeartbeats workers) {
    this.clock = clock;
    this.workers = workers;
    chosenNanos = clock.nanos() - PAUSE_NANOS;
  }

  /** Takes the sinks whose backlogs may grow, by the ids of their first versions. */
  void review(Set<RelationId> sinks) {
    workers.exemptFromHogs(sinks);
    chosen =
        sinks.isEmpty() || clock.nanos() - chosenNanos < PAUSE_NANOS
            ? null
            : workers.largestOnAShortDisk(sinks).orElse(null);
    if (chosen != null) {
      chosenNanos = clock.nanos();
    }
  }

  boolean mustGiveWay(RelationId sink) {
    return sink.equals(chosen);
  }
}
