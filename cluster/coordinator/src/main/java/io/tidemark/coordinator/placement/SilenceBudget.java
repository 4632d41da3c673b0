package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * For how long each busy worker may be silent. Its silences add up, or one that reports only every
 * few seconds would hold all commits to that pace for good.
 */
final class SilenceBudget {
  private static final long WHOLE_NANOS = Network.LONGEST_BUSY.toNanos();

  /** Has only the workers that have spent some. */
  private final Map<NodeId, Long> spentNanos = new HashMap<>();

  /** Takes the time between two reports. Those that come on time slowly earn the budget back. */
  void heard(NodeId worker, long silentNanos, Timings timings) {
    long change =
        silentNanos >= timings.silence().toNanos()
            ? silentNanos
            : -silentNanos / PlacementLimits.OUTLIER;
    long spent = spentNanos.getOrDefault(worker, 0L) + change;
    if (spent > 0) {
      spentNanos.put(worker, Math.min(spent, WHOLE_NANOS));
    } else {
      spentNanos.remove(worker);
    }
  }

  /** Earlier silences count only against a minority, since the others must take over its work. */
  boolean allows(NodeId worker, long silentNanos, int workers) {
    long spent = 2 * spentNanos.size() < workers ? spentNanos.getOrDefault(worker, 0L) : 0;
    return spent + silentNanos < WHOLE_NANOS;
  }

  void forget(Predicate<NodeId> gone) {
    spentNanos.keySet().removeIf(gone);
  }
}
