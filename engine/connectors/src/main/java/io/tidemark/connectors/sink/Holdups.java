package io.tidemark.connectors.sink;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;

/** Notes since when the consumers of a topic's partitions have stood before open transactions. */
final class Holdups {
  /** By then a transaction is rarely just slow, and a writer that lives has seen to its own. */
  private static final long FIRST_TRY_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long NEXT_TRY_NANOS = Duration.ofSeconds(30).toNanos();

  private final Map<Integer, Holdup> byPartition = new TreeMap<>();

  /** The transaction that begins at an offset. */
  record Holdup(int partition, long offset, long sinceNanos, long nextTryNanos) {}

  /** Ends a transaction if it can. */
  interface Remedy {
    void apply(Holdup holdup) throws ExecutionException, InterruptedException;
  }

  /** Takes where a partition has ended, and how far consumers could read after that was asked. */
  void note(int partition, long end, long stable) {
    Holdup known = byPartition.get(partition);
    if (stable >= end) {
      byPartition.remove(partition);
    } else if (known == null || known.offset != stable) {
      long now = System.nanoTime();
      byPartition.put(partition, new Holdup(partition, stable, now, now + FIRST_TRY_NANOS));
    }
  }

  void tryThoseDue(Remedy remedy) throws ExecutionException, InterruptedException {
    for (Map.Entry<Integer, Holdup> each : byPartition.entrySet()) {
      Holdup holdup = each.getValue();
      long now = System.nanoTime();
      if (now - holdup.nextTryNanos >= 0) {
        each.setValue(
            new Holdup(holdup.partition, holdup.offset, holdup.sinceNanos, now + NEXT_TRY_NANOS));
        remedy.apply(holdup);
      }
    }
  }

  /** Returns one that has lasted for some time in any of some partitions. */
  Optional<Holdup> in(Collection<Integer> partitions, Duration time) {
    return byPartition.values().stream()
        .filter(holdup -> partitions.contains(holdup.partition))
        .filter(holdup -> System.nanoTime() - holdup.sinceNanos >= time.toNanos())
        .findFirst();
  }
}
