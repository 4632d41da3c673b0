package io.tidemark.coordinator.sinks;

import io.tidemark.protocol.CommittedEpoch;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Remembers the times of the epochs that sinks have yet to send, to a thousandth of the span. */
final class EpochDates {
  private final NavigableMap<Long, Long> micros = new TreeMap<>();

  /** Notes a served epoch, and forgets those before the oldest that will be asked for. */
  void note(CommittedEpoch served, long oldestNeeded) {
    Long oldest = micros.floorKey(oldestNeeded);
    if (oldest != null) {
      micros.headMap(oldest).clear();
    }
    long now = served.timeMicros();
    if (micros.isEmpty()
        || now - micros.lastEntry().getValue() >= (now - micros.firstEntry().getValue()) / 1000) {
      micros.put(served.epoch(), now);
    }
  }

  /** Returns how much older an epoch is than the latest, or null if it precedes this leader. */
  @Nullable Long ageMicros(long epoch, CommittedEpoch latest) {
    Map.Entry<Long, Long> known = micros.floorEntry(epoch);
    return known == null ? null : Math.max(0, latest.timeMicros() - known.getValue());
  }
}
