package io.tidemark.bench.peakday;

import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Schedule;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Lengthens Kafka's retention by as much as the sources trail. One that lost events would stop, and
 * nothing could be checked.
 */
final class Retention {
  static final Duration ALL = Duration.ofDays(1);

  private final String brokers;
  private final Duration usual;
  private final Map<EventStream, Duration> set = new EnumMap<>(EventStream.class);

  Retention(String brokers, Duration usual) {
    this.brokers = brokers;
    this.usual = usual;
  }

  /** Takes the main job's epochs, and how old the orders may be that other readers need. */
  void follow(Schedule schedule, List<Sighting> sightings, Duration neededOrders) {
    long readMillis =
        sightings.isEmpty()
            ? schedule.startMillis()
            : sightings.getLast().offsets().completeUntilMillis(schedule);
    long lagMillis = Math.max(0, System.currentTimeMillis() - readMillis);
    long stepMillis = Math.max(1000, usual.toMillis() / 4);
    for (EventStream stream : EventStream.values()) {
      long millis =
          stream == EventStream.ORDERS ? Math.max(lagMillis, neededOrders.toMillis()) : lagMillis;
      Duration wanted = usual.plusMillis(millis - millis % stepMillis);
      if (!wanted.equals(set.put(stream, wanted))) {
        EventLoad.setRetention(brokers, wanted, stream);
      }
    }
  }
}
