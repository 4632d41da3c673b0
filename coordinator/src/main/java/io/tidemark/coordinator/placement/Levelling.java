package io.tidemark.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.Placement.Member;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Finds the weights at which unequal workers are equally busy. It looks only during a backlog,
 * which shows each one's speed and drains at the pace of the slowest.
 */
final class Levelling {
  /** Loads lag, and whoever has just inherited partitions is busier than it will be. */
  private static final long SETTLE_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long FIRST_WATCH_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long LONGEST_WATCH_NANOS = Duration.ofMinutes(1).toNanos();

  /** If the busiest worker's lanes are idler than this, something else sets the pace. */
  private static final double BOTTLENECK = 0.7;

  private static final double LEAST_GAIN = 1.15;

  /** Among more, each has so few partitions that its load says more of those than of its speed. */
  private static final int MOST_MEMBERS = 16;

  private final Map<NodeId, Double> sums = new HashMap<>();
  private int samples;
  private long sampledNanos;
  private long steadySinceNanos;
  private long watchNanos = FIRST_WATCH_NANOS;

  /** Takes a sample of the members' loads. */
  void observe(Map<NodeId, Double> sample, long generationNanos, boolean backlog) {
    if (!backlog || generationNanos < sampledNanos) {
      steadySinceNanos = generationNanos;
    }
    sampledNanos = generationNanos;
    watchNanos = backlog ? watchNanos : FIRST_WATCH_NANOS;
    if (watchedNanos() < 0 || !sums.keySet().equals(sample.keySet())) {
      forget();
    }
    sample.forEach((node, busy) -> sums.merge(node, busy, Double::sum));
    samples++;
  }

  /**
   * Returns each member's new weight, or none if too little is known or to be gained. After each
   * change it watches twice as long, so that drifting machines cause few handovers.
   */
  Map<NodeId, Integer> propose(ToIntFunction<NodeId> weights, int leastWeight) {
    if (watchedNanos() < watchNanos || sums.isEmpty() || sums.size() > MOST_MEMBERS) {
      return Map.of();
    }
    Map<NodeId, Double> speeds = new HashMap<>();
    sums.forEach(
        (node, sum) -> speeds.put(node, weights.applyAsInt(node) * samples / (sum + 0.01)));
    // The median, since all but one would lose weight if the fastest set the scale.
    double full = speeds.values().stream().sorted().toList().get(speeds.size() / 2);
    Map<NodeId, Integer> level = new HashMap<>();
    speeds.forEach((node, speed) -> {
      int least = Math.min(leastWeight, weights.applyAsInt(node));
      int weight = (int) (Member.FULL_WEIGHT * speed / full);
      level.put(node, Math.clamp(weight, least, Member.FULL_WEIGHT));
    });

    double busiest = sums.values().stream().mapToDouble(sum -> sum / samples).max().orElseThrow();
    double gain = pace(speeds, node -> requireNonNull(level.get(node))) / pace(speeds, weights);
    if (busiest < BOTTLENECK || gain < LEAST_GAIN) {
      restartWatch();
      return Map.of();
    }
    watchNanos = Math.min(2 * watchNanos, LONGEST_WATCH_NANOS);
    restartWatch();
    return level;
  }

  /** Returns the rate of all together, when the slowest for its weight is fully busy. */
  private static double pace(Map<NodeId, Double> speeds, ToIntFunction<NodeId> weights) {
    return speeds.keySet().stream().mapToInt(weights).sum()
        * speeds.entrySet().stream()
            .mapToDouble(each -> each.getValue() / weights.applyAsInt(each.getKey()))
            .min()
            .orElseThrow();
  }

  private long watchedNanos() {
    return sampledNanos - steadySinceNanos - SETTLE_NANOS;
  }

  private void restartWatch() {
    steadySinceNanos = sampledNanos - SETTLE_NANOS;
    forget();
  }

  private void forget() {
    sums.clear();
    samples = 0;
  }
}
