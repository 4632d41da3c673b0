package io.tidemark.bench.failover;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Troubled seconds that lie close together. */
record Outage(List<Second> seconds) {
  /** Trouble that comes back sooner than this belongs to the same outage. */
  private static final long CALM_MILLIS = 3500;

  static List<Outage> findIn(List<Second> timeline) {
    List<List<Second>> groups = new ArrayList<>();
    for (Second second : timeline.stream().filter(Second::isTroubled).toList()) {
      if (groups.isEmpty()
          || second.endMillis() - groups.getLast().getLast().endMillis() > CALM_MILLIS) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(second);
    }
    return groups.stream().map(Outage::new).toList();
  }

  /** Returns the earliest instant at which the trouble can have begun. */
  long startMillis() {
    Second first = seconds.getFirst();
    return first.endMillis() - 1000 - Math.max(first.stallMillis(), first.waitMillis());
  }

  /** Returns how long after the start the tables were fresh for good; 0 if they stayed fresh. */
  long staleMillis() {
    return worst(second -> second.isStale() ? second.endMillis() - startMillis() : 0);
  }

  long worst(ToLongFunction<Second> figure) {
    return seconds.stream().mapToLong(figure).max().orElseThrow();
  }

  SortedMap<String, Long> failures() {
    SortedMap<String, Long> all = new TreeMap<>();
    seconds.forEach(
        second -> second.failures().forEach((kind, count) -> all.merge(kind, count, Long::sum)));
    return all;
  }

  String describe() {
    return String.format(
        Locale.ROOT,
        "%s  commits stalled %,d ms  lag %,d ms  fresh after %,d ms  longest query %,d ms  failed %s",
        Instant.ofEpochMilli(startMillis()),
        worst(Second::stallMillis),
        worst(Second::lagMillis),
        staleMillis(),
        worst(Second::waitMillis),
        failures().isEmpty() ? "none" : failures());
  }
}
