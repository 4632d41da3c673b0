package io.tidemark.router;

import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Knows from their answers how busy the workers' lanes are. Among hundreds of machines some are
 * always slow, every epoch waits for them, and reads are the work that moves at no cost.
 * Thread-safe.
 */
final class WorkerLoads {
  /** Smaller differences come and go. */
  private static final int MARGIN_PERCENT = 12;

  /** A worker that gets no reads says nothing, so after this long it is tried again. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final Map<NodeId, Load> loads = new ConcurrentHashMap<>();

  private record Load(int percent, long heardNanos) {}

  WorkerLoads(Clock clock) {
    this.clock = clock;
  }

  void heard(NodeId worker, int busyPercent) {
    loads.put(worker, new Load(busyPercent, clock.nanos()));
  }

  boolean isClearlyBusier(NodeId worker, NodeId than) {
    return percent(worker) > percent(than) + MARGIN_PERCENT;
  }

  /** Leaves the least busy of some workers, and those that are not clearly busier. */
  void removeBusy(List<NodeId> workers) {
    if (!loads.isEmpty()) {
      NodeId best = Collections.min(workers, Comparator.comparingInt(this::percent));
      workers.removeIf(worker -> !worker.equals(best) && isClearlyBusier(worker, best));
    }
  }

  void forgetOld() {
    long now = clock.nanos();
    loads.values().removeIf(load -> now - load.heardNanos > MEMORY_NANOS);
  }

  private int percent(NodeId worker) {
    Load load = loads.get(worker);
    return load == null ? 0 : load.percent;
  }
}
