package io.tidemark.protocol;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How fresh the views have been for a day, and what has kept them from it. It is never changed.
 *
 * @param incidents in the order in which they were noticed
 * @param staleness the worst of each minute, by the minute's start, both in milliseconds
 */
public record LastDay(List<Incident> incidents, SortedMap<Long, Long> staleness) {
  public static final LastDay EMPTY = new LastDay(List.of(), Collections.emptySortedMap());
  static final int MOST_INCIDENTS = 1000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Adds news, and forgets what is too old. An incident replaces its topic's open one. */
  public LastDay plus(LastDay news, long nowMillis) {
    List<Incident> all = new ArrayList<>(incidents);
    for (Incident incident : news.incidents) {
      all.replaceAll(old -> old.isOpen() && old.topic().equals(incident.topic()) ? incident : old);
      if (!all.contains(incident)) {
        all.add(incident);
      }
    }
    all.removeIf(old -> old.endedMillis() != null && old.endedMillis() < nowMillis - DAY_MILLIS);
    for (int excess = all.size() - MOST_INCIDENTS; excess > 0; excess--) {
      leastMissed(all).ifPresent(all::remove);
    }
    SortedMap<Long, Long> minutes = new TreeMap<>(staleness);
    news.staleness.forEach((minute, worst) -> minutes.merge(minute, worst, Math::max));
    minutes.keySet().removeIf(minute -> Math.abs(nowMillis - minute) > DAY_MILLIS);
    return new LastDay(all, minutes);
  }

  /** Picks the oldest of the commonest topic, so that one flapping view pushes out no other. */
  private static Optional<Incident> leastMissed(List<Incident> all) {
    return all.stream()
        .filter(incident -> !incident.isOpen())
        .collect(Collectors.groupingBy(Incident::topic, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .max(Comparator.comparingInt(List::size))
        .map(List::getFirst);
  }
}
