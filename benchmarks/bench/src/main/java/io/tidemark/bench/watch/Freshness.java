package io.tidemark.bench.watch;

import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Works out how long each event took from being due to being shown by a query. */
public final class Freshness {
  /** The freshness that an event which never showed is given: an hour. */
  public static final long NEVER_MILLIS = 3_600_000;

  private Freshness() {}

  /** Returns milliseconds, with one count for each event that was due between two instants. */
  public static Histogram of(
      List<Sighting> sightings, Schedule schedule, long fromMillis, long toMillis) {
    Histogram freshness = new Histogram(NEVER_MILLIS, 3);
    for (EventStream stream : EventStream.values()) {
      for (int partition = 0; partition < schedule.partitions(); partition++) {
        long offset = schedule.endOffset(stream, partition, fromMillis);
        long end = schedule.endOffset(stream, partition, toMillis);
        for (Sighting sighting : sightings) {
          long shown = Math.min(end, sighting.offsets().of(stream)[partition]);
          while (offset < shown) {
            long dueMillis = schedule.dueMillis(stream, partition, offset);
            long next = Math.min(shown, schedule.endOffset(stream, partition, dueMillis));
            long millis = Math.clamp(sighting.seenMillis() - dueMillis, 0, NEVER_MILLIS);
            freshness.recordValueWithCount(millis, next - offset);
            offset = next;
          }
        }
        if (offset < end) {
          freshness.recordValueWithCount(NEVER_MILLIS, end - offset);
        }
      }
    }
    return freshness;
  }
}
