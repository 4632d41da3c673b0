package io.tidemark.bench.failover;

import io.tidemark.bench.watch.Sighting;
import io.tidemark.connectors.marketplace.Schedule;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What clients saw in each phase of a change to the cluster. Any thread may begin a phase. */
public final class Phases<P extends Enum<P>> {
  private static final long NOTABLE_STALL_MILLIS = 700;

  private final Meter meter = new Meter();
  private final Map<P, List<Second>> seconds = new TreeMap<>();
  private volatile P phase;

  public Phases(P first) {
    phase = first;
  }

  public Meter meter() {
    return meter;
  }

  public void enter(P next) {
    phase = next;
    System.out.println(Instant.now() + "  " + next.name().toLowerCase(Locale.ROOT));
  }

  /** Adds a second to the present phase, unless it is of the warm-up. */
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    Second seen = meter.take(System.currentTimeMillis(), schedule, sightings);
    if (second > 0) {
      seconds.computeIfAbsent(phase, _ -> new ArrayList<>()).add(seen);
      if (seen.stallMillis() > NOTABLE_STALL_MILLIS) {
        System.out.printf("%s  no new events for %d ms%n", Instant.now(), seen.stallMillis());
      }
    }
  }

  public boolean hasMeasured(P wanted) {
    return seconds.containsKey(wanted);
  }

  public Stream<Second> seconds() {
    return seconds.values().stream().flatMap(List::stream);
  }

  /** Counts the queries that have failed since the warm-up, by SQLSTATE. */
  public SortedMap<String, Long> failures() {
    SortedMap<String, Long> counts = new TreeMap<>();
    Stream.concat(seconds().map(Second::failures), Stream.of(meter.lateFailures()))
        .forEach(some ->
            some.forEach((cause, count) ->
                counts.merge(cause.substring(cause.indexOf(' ') + 1), count, Long::sum)));
    return counts;
  }

  public List<String> table() {
    List<String> lines = new ArrayList<>();
    lines.add("phase     seconds  worst lag ms  worst stall ms  longest query ms  failed queries");
    seconds.forEach((each, seen) ->
        lines.add(
            String.format(
                Locale.ROOT,
                "%-9s %7d %13d %15d %17d %15d",
                each.name().toLowerCase(Locale.ROOT),
                seen.size(),
                worst(seen, Second::lagMillis),
                worst(seen, Second::stallMillis),
                worst(seen, Second::waitMillis),
                seen.stream()
                    .flatMap(one -> one.failures().values().stream())
                    .mapToLong(Long::longValue)
                    .sum())));
    if (!meter.lateFailures().isEmpty()) {
      lines.add("Failed or unanswered at the end: " + meter.lateFailures());
    }
    return lines;
  }

  private static long worst(List<Second> seen, ToLongFunction<Second> figure) {
    return seen.stream().mapToLong(figure).max().orElse(0);
  }
}
