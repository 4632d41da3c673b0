package io.tidemark.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds, among many machines, those that keep waiting for their CPUs. Some always do, and every
 * epoch would go at their pace. They are relieved of leads, partitions and relays, and keep their
 * replicas in sync. That costs no copy and no rollback, so it takes far less than {@link
 * SlowWorkers} asks for. See journal/starved-machines.md.
 */
final class StarvedMachines {
  private static final Logger LOG = LoggerFactory.getLogger(StarvedMachines.class);

  /** Among fewer, the others would feel one machine's share. */
  private static final int FEWEST_MACHINES = 16;

  private static final int RELIEVED_ONE_IN = 8;
  private static final int FACTOR = 2;
  private static final long NOTICED_NANOS = Duration.ofMillis(70).toNanos();

  /** A machine with less to do waits less, and a host's troubles come in spells. */
  private static final long TERM_NANOS = Duration.ofMinutes(2).toNanos();

  private static final long LEAST_TERM_NANOS = Duration.ofSeconds(20).toNanos();

  /** How much of the past a review keeps. */
  private static final double FADING = 0.75;

  private final Clock clock;
  private final SortedMap<String, Double> stoppedNanos = new TreeMap<>();

  /** When each relieved machine last stood out. */
  private final SortedMap<String, Long> relieved = new TreeMap<>();

  StarvedMachines(Clock clock) {
    this.clock = clock;
  }

  boolean isRelieved(String machine) {
    return relieved.containsKey(machine);
  }

  /**
   * Applies the rule once.
   *
   * @param stops by machine, for how long each of its workers has lately stood still
   * @param busy for each worker that may lead, the share of their time that its lanes work
   */
  void review(Map<String, List<Long>> stops, Collection<Double> busy, boolean areCommitsLate) {
    stoppedNanos.keySet().retainAll(stops.keySet());
    relieved.keySet().retainAll(stops.keySet());
    int most = stops.size() < FEWEST_MACHINES ? 0 : stops.size() / RELIEVED_ONE_IN;
    if (most == 0) {
      relieved.clear();
      return;
    }
    // One process that pauses says nothing about its machine.
    stops.forEach((machine, each) ->
        stoppedNanos.put(
            machine,
            FADING * stoppedNanos.getOrDefault(machine, 0.0) + (1 - FADING) * median(each)));
    double limit = NOTICED_NANOS + FACTOR * median(stoppedNanos.values());
    long now = clock.nanos();
    relieved.replaceAll((machine, then) -> FACTOR * nanosOf(machine) > limit ? now : then);
    relieved.values().removeIf(then -> now - then > TERM_NANOS);
    if (areCommitsLate && !busy.isEmpty() && median(busy) < PlacementLimits.ROOMY) {
      stoppedNanos.keySet().stream()
          .filter(machine -> nanosOf(machine) > limit && !isRelieved(machine))
          .sorted(Comparator.comparingDouble(this::nanosOf).reversed())
          .forEachOrdered(machine -> relieve(machine, most));
    }
  }

  /** At the most that may be relieved, it takes the place only of one that has been quiet. */
  private void relieve(String machine, int most) {
    if (relieved.size() >= most) {
      var quietest = Collections.min(relieved.entrySet(), Map.Entry.comparingByValue());
      if (clock.nanos() - quietest.getValue() < LEAST_TERM_NANOS) {
        return;
      }
      relieved.remove(quietest.getKey());
    }
    relieved.put(machine, clock.nanos());
    LOG.warn("The workers on {} lead nothing for now, because it is short of CPU time", machine);
  }

  private double nanosOf(String machine) {
    return requireNonNull(stoppedNanos.get(machine));
  }

  private static double median(Collection<? extends Number> values) {
    return values.stream()
        .mapToDouble(Number::doubleValue)
        .sorted()
        .skip((values.size() - 1) / 2)
        .findFirst()
        .orElseThrow();
  }
}
