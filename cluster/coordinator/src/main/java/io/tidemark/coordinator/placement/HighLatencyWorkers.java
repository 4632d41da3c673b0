package io.tidemark.coordinator.placement;

import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the workers whose messages take much longer than most others'. They never hold a commit
 * back for long enough to be left out, but each commit waits for them, and several times over if
 * they lead. The measure is how long a worker takes to report that it knows of a commit.
 */
final class HighLatencyWorkers {
  private static final int COMMITS_REMEMBERED = 256;

  /** A late worker must get this much faster than the limit, or one near that would come and go. */
  private static final double NEAR_SHARE_OF_LIMIT = 0.7;

  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final NavigableMap<Long, Long> committedNanos = new TreeMap<>();
  private final Map<NodeId, Echo> echoes = new HashMap<>();
  private final Map<NodeId, Late> late = new HashMap<>();
  private boolean areMostFar;

  /** The newest commit that a worker has reported, and how long after it. */
  private record Echo(long epoch, double nanos) {}

  /** When the first and the last of a worker's late reports in a row came. */
  private record Late(long firstNanos, long lastNanos) {}

  HighLatencyWorkers(Clock clock, WorkerHeartbeats workers) {
    this.clock = clock;
    this.workers = workers;
  }

  /** Takes in the workers' latest reports. It is called at each of the leader's checks. */
  void observe(long committedEpoch, Timings timings) {
    long now = clock.nanos();
    committedNanos.putIfAbsent(committedEpoch, now);
    if (committedNanos.size() > COMMITS_REMEMBERED) {
      committedNanos.pollFirstEntry();
    }
    List<NodeId> up = workers.up();
    echoes.keySet().removeIf(node -> !workers.isUp(node));
    late.keySet().retainAll(echoes.keySet());
    List<NodeId> measured = up.stream().filter(node -> measure(node, now)).toList();
    if (measured.isEmpty()) {
      return;
    }
    double usual = Weights.median(echoes.values().stream().map(Echo::nanos).toList());
    double limit = (double) timings.farNanos();
    areMostFar = usual > limit;
    for (NodeId node : measured) {
      double excess = echoes.getOrDefault(node, new Echo(0, 0)).nanos() - usual;
      if (excess > (isFar(node) ? NEAR_SHARE_OF_LIMIT * limit : limit)) {
        late.merge(node, new Late(now, now), (before, _) -> new Late(before.firstNanos(), now));
      } else {
        late.remove(node);
      }
    }
  }

  /** Returns whether the median worker is far, as it seems to a leader that is far itself. */
  boolean areMostFar() {
    return areMostFar;
  }

  boolean isFar(NodeId node) {
    return hasBeenLateFor(node, PlacementLimits.FAR_AFTER);
  }

  boolean hasBeenLateFor(NodeId node, Duration time) {
    Late reports = late.get(node);
    return reports != null && reports.lastNanos() - reports.firstNanos() >= time.toNanos();
  }

  /** Tells whether the worker has reported another commit. */
  private boolean measure(NodeId node, long now) {
    KnownHistory known = workers.status(node).history();
    long epoch = known == null ? 0 : known.committed().epoch();
    Map.Entry<Long, Long> commit = committedNanos.ceilingEntry(epoch);
    Echo last = echoes.get(node);
    if (commit == null
        || epoch < committedNanos.firstKey()
        || (last != null && last.epoch() >= epoch)) {
      return false;
    }
    echoes.put(node, new Echo(epoch, (double) (now - commit.getValue())));
    return true;
  }
}
