package io.tidemark.bench.failover;

import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums up what clients saw, a second at a time. Safe from any thread. */
public final class Meter {
  private static final int SQLSTATE_LENGTH = 5;
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  private SortedMap<String, Long> failures = new TreeMap<>();
  private SortedMap<String, Long> slow = new TreeMap<>();
  private long waitNanos;
  private int sightingsRead;

  /** The last epoch that brought events. One that commits none does not end a stall. */
  private @Nullable Sighting progress;

  public synchronized void add(Gateway gateway, long latencyNanos, @Nullable String error) {
    if (error == null) {
      waitNanos = Math.max(waitNanos, latencyNanos);
      if (latencyNanos > SLOW_NANOS) {
        slow.merge(gateway.host() + ":" + gateway.port(), 1L, Long::sum);
      }
    } else {
      String state = error.substring(0, Math.min(error.length(), SQLSTATE_LENGTH));
      failures.merge(gateway.host() + ":" + gateway.port() + " " + state, 1L, Long::sum);
    }
  }

  /** Returns the worst since the last call. */
  public synchronized Second take(long nowMillis, Schedule schedule, List<Sighting> sightings) {
    long stallMillis = 0;
    long lagMillis = 0;
    for (Sighting sighting : sightings.subList(sightingsRead, sightings.size())) {
      stallMillis = Math.max(stallMillis, stallAt(sighting.seenMillis()));
      lagMillis = Math.max(lagMillis, lagAt(sighting.seenMillis(), schedule));
      if (progress == null || sighting.offsets().events() > progress.offsets().events()) {
        progress = sighting;
      }
    }
    Second second =
        new Second(
            nowMillis,
            Math.max(stallMillis, stallAt(nowMillis)),
            Math.max(lagMillis, lagAt(nowMillis, schedule)),
            Math.ceilDiv(waitNanos, 1_000_000),
            failures,
            slow);
    sightingsRead = sightings.size();
    waitNanos = 0;
    failures = new TreeMap<>();
    slow = new TreeMap<>();
    return second;
  }

  /** Returns the failures since the last second was taken. */
  public synchronized SortedMap<String, Long> lateFailures() {
    return new TreeMap<>(failures);
  }

  private long stallAt(long millis) {
    return progress == null ? 0 : millis - progress.seenMillis();
  }

  private long lagAt(long millis, Schedule schedule) {
    return progress == null ? 0 : millis - progress.offsets().completeUntilMillis(schedule);
  }
}
