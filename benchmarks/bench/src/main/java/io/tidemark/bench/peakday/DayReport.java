package io.tidemark.bench.peakday;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.load.QueryResults;
import io.tidemark.bench.watch.Freshness;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.watch.StalenessWatcher;
import io.tidemark.bench.watch.StateWatcher;
import io.tidemark.connectors.marketplace.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The figures of each phase, and the day's targets. */
record DayReport(
    Agenda agenda,
    Schedule schedule,
    List<Sighting> sightings,
    Latencies latencies,
    StateWatcher states,
    StalenessWatcher staleness) {
  /** How long after its end a spike or a fault still counts. */
  private static final Duration AFTERMATH = Duration.ofSeconds(10);

  /** A table is listed as behind while a large write is applied to it. */
  private static final Set<String> MAY_BE_BEHIND = Set.of(HopelessView.NAME, PriceList.NAME);

  private static final long FRESH_MILLIS = 2000;
  private static final long POINT_MILLIS = 10;
  private static final String ROW = "%-19s %6s %6s %15s %15s %15s %8s  %s";

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(
        ROW.formatted("", "", "", "freshness ms", "point ms", "dashboards ms", "failed", "")
            .stripTrailing());
    lines.add(
        ROW.formatted(
            "phase", "from s", "for s", "p50/p99", "p50/p99", "p50/p99", "queries", "not live"));
    for (Phase phase : Phase.values()) {
      lines.add(line(phase.label(), seconds(phase)));
    }
    lines.add(line("none of these", outside(_ -> true)));
    lines.add(line("no spike or fault", outside(Phase::isExcused)));
    lines.add(line("whole day", agenda.wholeDay()));
    FraudRules.VIEWS.forEach(
        view -> lines.add("%-19s %s".formatted(view, staleness.describe(view))));
    return lines;
  }

  List<Target> targets(Set<String> deaths) {
    BitSet ordinary = outside(Phase::isExcused);
    Histogram points = latencies.during(agenda.startMillis(), ordinary, false);
    List<String> behind =
        states.during(ordinary).keySet().stream()
            .filter(seen -> seen.refusesReads() && !MAY_BE_BEHIND.contains(seen.name()))
            .map(StateWatcher.Seen::name)
            .toList();
    // The views of a source that trails stay live.
    List<String> trailing =
        states.during(ordinary).entrySet().stream()
            .filter(seen ->
                seen.getKey().state().equals("stale")
                    && 100 * seen.getValue() > ordinary.cardinality())
            .map(seen -> seen.getKey().name())
            .toList();
    BitSet hopeless = seconds(Phase.HOPELESS_VIEW);
    long costlySeconds =
        HopelessView.lengthIn(Duration.ofSeconds(agenda.wholeDay().cardinality())).toSeconds();
    long lostSeconds =
        states.during(hopeless).entrySet().stream()
            .filter(seen -> seen.getKey().name().equals(HopelessView.NAME))
            .filter(seen -> seen.getKey().state().equals("behind"))
            .mapToLong(Map.Entry::getValue)
            .sum();
    return List.of(
        new Target(
            "the hopeless view falls behind",
            2 * lostSeconds > costlySeconds,
            "behind in %d of %d s".formatted(lostSeconds, costlySeconds)),
        Target.atMost(
            "p99 of freshness",
            (double) freshness(agenda.wholeDay()).getValueAtPercentile(99),
            FRESH_MILLIS,
            "ms"),
        Target.atMost(
            "p99 of point queries outside the spike and the faults",
            points.getTotalCount() == 0 ? Double.NaN : points.getValueAtPercentile(99) / 1e3,
            POINT_MILLIS,
            "ms"),
        none("other views behind outside the spike and the faults", behind),
        none("sources that trailed in over 1% of that time", trailing),
        none(
            "phases that outlasted the load", agenda.overran().stream().map(Phase::label).toList()),
        none("nodes that died by themselves", List.copyOf(deaths)));
  }

  private static Target none(String claim, List<String> found) {
    return new Target(claim, found.isEmpty(), found.isEmpty() ? "none" : String.join(", ", found));
  }

  private BitSet seconds(Phase phase) {
    return agenda.seconds(phase, phase.isExcused() ? AFTERMATH : Duration.ZERO);
  }

  private BitSet outside(Predicate<Phase> phases) {
    BitSet rest = agenda.wholeDay();
    Stream.of(Phase.values()).filter(phases).map(this::seconds).forEach(rest::andNot);
    return rest;
  }

  private String line(String name, BitSet seconds) {
    Histogram points = latencies.during(agenda.startMillis(), seconds, false);
    Histogram dashboards = latencies.during(agenda.startMillis(), seconds, true);
    String notLive =
        states.during(seconds).entrySet().stream()
            .map(seen ->
                "%s %s %d s"
                    .formatted(seen.getKey().name(), seen.getKey().state(), seen.getValue()))
            .collect(Collectors.joining(", "));
    return ROW.formatted(
        name,
        seconds.isEmpty() ? "-" : Integer.toString(seconds.nextSetBit(0)),
        seconds.cardinality(),
        percentiles(freshness(seconds), 1, Freshness.NEVER_MILLIS),
        percentiles(points, 1000, QueryResults.MISS_MICROS),
        percentiles(dashboards, 1000, QueryResults.MISS_MICROS),
        misses(points) + misses(dashboards),
        notLive.isEmpty() ? "-" : notLive);
  }

  /** Returns the freshness of the events that were due in these seconds. */
  private Histogram freshness(BitSet seconds) {
    Histogram all = new Histogram(3);
    long start = agenda.startMillis();
    for (int from = seconds.nextSetBit(0); from >= 0; ) {
      int to = seconds.nextClearBit(from);
      all.add(Freshness.of(sightings, schedule, start + 1000L * from, start + 1000L * to));
      from = seconds.nextSetBit(to);
    }
    return all;
  }

  private static long misses(Histogram micros) {
    return micros.getMaxValue() < QueryResults.MISS_MICROS
        ? 0
        : micros.getCountAtValue(QueryResults.MISS_MICROS);
  }

  private static String percentiles(Histogram values, double perMilli, long never) {
    if (values.getTotalCount() == 0) {
      return "-";
    }
    return LongStream.of(values.getValueAtPercentile(50), values.getValueAtPercentile(99))
        .mapToObj(value ->
            value >= never
                ? "never"
                : String.format(
                    Locale.ROOT, value < 100 * perMilli ? "%.1f" : "%.0f", value / perMilli))
        .collect(Collectors.joining("/"));
  }
}
