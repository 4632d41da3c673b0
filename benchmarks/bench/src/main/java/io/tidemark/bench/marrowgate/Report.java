package io.tidemark.bench.marrowgate;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.summarizingLong;

import io.tidemark.bench.load.Query;
import io.tidemark.bench.load.QueryResults;
import io.tidemark.bench.watch.Freshness;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.watch.Usage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** Puts a run's figures into words. */
final class Report {
  static final long FRESHNESS_TARGET_MILLIS = 2000;
  private static final long LATENCY_TARGET_MICROS = 10_000;
  private static final long LOSS_TARGET_MILLIS = 10_000;
  private static final long RESTORE_TARGET_MILLIS = 60_000;

  /** The median lag may rise by this much, from the first third to the last, and count as level. */
  private static final long LAG_SLACK_MILLIS = 250;

  private static final double GIB = 1 << 30;

  private final LoadOptions options;
  private final TestbedOptions where;
  private final String machine;
  private final Optional<Duration> startUp;
  private final int engineCores;
  private final Outcome outcome;
  private final Tick first;
  private final Tick last;
  private final Histogram freshness;
  private final Histogram latencies;

  Report(
      LoadOptions options,
      TestbedOptions where,
      String machine,
      Optional<Duration> startUp,
      Outcome outcome) {
    this.where = where;
    this.machine = machine;
    this.startUp = startUp;
    this.options = options;
    engineCores = where.engineCores + where.servingCores;
    this.outcome = outcome;
    first = outcome.ticks().getFirst();
    last = outcome.ticks().getLast();
    freshness =
        Freshness.of(outcome.sightings(), outcome.schedule(), first.millis(), last.millis());
    latencies = outcome.queries().latencies();
  }

  static String progress(int second, Tick earlier, Tick now, Histogram latencies) {
    return format(
        "%4d s %,10.0f events/s  lag %,6d ms (producer %d)  %,7.0f queries/s  p50 %s p99 %s p99.9 %s ms"
            + "  %,.0f refused/s  %.1f cores  %.1f GiB  disk %.1f GiB",
        second,
        (now.events() - earlier.events()) / now.secondsSince(earlier),
        now.lagMillis(),
        now.producerBehindMillis(),
        latencies.getTotalCount() / now.secondsSince(earlier),
        latency(latencies.getValueAtPercentile(50)),
        latency(latencies.getValueAtPercentile(99)),
        latency(latencies.getValueAtPercentile(99.9)),
        (now.refusals() - earlier.refusals()) / now.secondsSince(earlier),
        now.coresSince(earlier),
        now.usage().memoryBytes() / GIB,
        now.usage().diskBytes() / GIB);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }

  /** Returns the details, and then a summary of under 2,000 characters. */
  List<String> lines(Scenario scenario) {
    List<String> lines = new ArrayList<>();
    for (Query.Kind kind : Query.Kind.values()) {
      if (options.dashboardsPerSecond() > 0 || !kind.isDashboard()) {
        lines.add(
            row(kind.label(), percentiles(outcome.queries().latencies(kind), Report::latency)));
      }
    }
    outcome
        .queries()
        .misses()
        .forEach((why, count) -> lines.add(row("missed", count + ": " + why)));
    outcome.failures().stream().distinct().limit(5).forEach(why -> lines.add(row("failed", why)));
    outcome.verdict().examples().forEach(what -> lines.add(row("WRONG", what)));
    outcome.verdict().unchecked().forEach(why -> lines.add(row("INCOMPLETE", why)));
    lines.addAll(
        List.of(
            "",
            row("run", describeRun()),
            row("machine", machine),
            row("start", describeStart()),
            row("events", describeEvents()),
            row("queries", describeQueries()),
            row("freshness", percentiles(freshness, Report::freshness)),
            row("latency", percentiles(latencies, Report::latency)),
            row("lag", describeLag()),
            row("cpu", describeCpu()),
            row("memory", describeSize(Usage::memoryBytes)),
            row("disk", describeDisk()),
            row("audit", describeAudits())));
    outcome.backup().ifPresent(text -> lines.add(row("backup", text)));
    outcome.drill().ifPresent(drill -> lines.add(row("restore", describeDrill(drill))));
    lines.add(row("checked", outcome.verdict().coverage()));
    lines.add(row("result", describeResult(scenario)));
    return lines;
  }

  private static String describeDrill(Drill.Result drill) {
    return format(
        "epoch %d with %d transfers lost %.1f s; answered after %.1f s; caught up after %.1f s, %s",
        drill.epoch(),
        drill.transfers(),
        drill.lost().toMillis() / 1e3,
        drill.answered().toMillis() / 1e3,
        drill.caughtUp().toMillis() / 1e3,
        drill.underLoad() ? "while the events went on" : "once the events had ended");
  }

  private String describeRun() {
    return format(
        "seed %d, %d s after %d s of warm-up, %d connections, pin %d s, %s, %s nodes%s",
        options.seed,
        options.seconds,
        options.warmupSeconds,
        options.connections,
        options.pinSeconds,
        engineCores > 0 ? engineCores + " engine cores" : "engine not confined",
        where.privileged ? "privileged" : "unprivileged",
        where.nodeBuild == null ? "" : " of " + where.nodeBuild);
  }

  /** Says when the tables became fresh for good, and when the last query was refused. */
  private String describeStart() {
    long startMillis = outcome.allTicks().getFirst().millis();
    long staleUntilMillis =
        outcome.allTicks().stream()
            .filter(tick -> tick.lagMillis() > FRESHNESS_TARGET_MILLIS)
            .mapToLong(tick -> tick.millis() + 1000)
            .max()
            .orElse(startMillis);
    QueryResults queries = outcome.queries();
    String refusals =
        queries.refusals() == 0
            ? "nothing refused"
            : queries.lastRefusalMillis() > last.millis() - 1000
                ? format("%d refusals, which NEVER ended", queries.refusals())
                : format(
                    "%d refusals, which ended after %.0f s",
                    queries.refusals(), (queries.lastRefusalMillis() - startMillis) / 1e3);
    return startUp.map(took -> format("ready in %.1f s; ", took.toMillis() / 1e3)).orElse("")
        + (staleUntilMillis > last.millis()
            ? "NEVER fresh; "
            : format("fresh after %.0f s of load; ", (staleUntilMillis - startMillis) / 1e3))
        + refusals;
  }

  private double eventsPerSecond() {
    return (last.events() - first.events()) / last.secondsSince(first);
  }

  private String describeEvents() {
    return format("%.0f events/s of %d offered", eventsPerSecond(), options.rate)
        + (engineCores > 0
            ? format(", %.0f per engine core", eventsPerSecond() / engineCores)
            : "");
  }

  private String describeQueries() {
    long misses = outcome.queries().misses().values().stream().mapToLong(Long::longValue).sum();
    return format(
        "%d queries/s of %d offered, %d missed, %d refusals; %s clients %s",
        (latencies.getTotalCount() - misses) / options.seconds,
        options.queriesPerSecond() + options.dashboardsPerSecond(),
        misses,
        outcome.queries().measuredRefusals(),
        options.pgjdbc ? "pgjdbc" : "built-in",
        options.noRetry ? "do not retry" : "retry after " + options.retryMillis + " ms");
  }

  private long medianLag(int third) {
    List<Tick> ticks = outcome.ticks();
    int length = Math.ceilDiv(ticks.size(), 3);
    int from = (ticks.size() - length) * third / 2;
    return ticks.subList(from, from + length).stream()
        .mapToLong(Tick::lagMillis)
        .sorted()
        .toArray()[length / 2];
  }

  private boolean lagGrew() {
    return medianLag(2) > medianLag(0) + LAG_SLACK_MILLIS;
  }

  private String describeLag() {
    return format(
        "%s: %d, %d, %d ms by thirds; the producer was at most %d ms behind",
        lagGrew() ? "GREW" : "level",
        medianLag(0),
        medianLag(1),
        medianLag(2),
        outcome.ticks().stream().mapToLong(Tick::producerBehindMillis).max().orElseThrow());
  }

  private String describeCpu() {
    double cores = last.coresSince(first);
    return format(
        "%.2f CPU seconds per million events, %.1f cores busy",
        cores * 1e6 / eventsPerSecond(), cores);
  }

  private String describeSize(ToLongFunction<Usage> bytes) {
    return format(
        "%.1f GiB at the start, %.1f at the end, %.1f at most",
        bytes.applyAsLong(first.usage()) / GIB,
        bytes.applyAsLong(last.usage()) / GIB,
        outcome.ticks().stream().map(Tick::usage).mapToLong(bytes).max().orElseThrow() / GIB);
  }

  private String describeDisk() {
    long written = last.usage().writtenBytes() - first.usage().writtenBytes();
    return describeSize(Usage::diskBytes)
        + format("; %.0f MB/s written", written / 1e6 / last.secondsSince(first));
  }

  private String describeAudits() {
    long warmEpoch =
        outcome.sightings().stream()
            .filter(sighting -> sighting.seenMillis() <= first.millis())
            .mapToLong(Sighting::epoch)
            .max()
            .orElse(0);
    Map<Boolean, LongSummaryStatistics> millis =
        outcome.audits().stream()
            .collect(
                partitioningBy(
                    audit -> audit.epoch() >= warmEpoch,
                    summarizingLong(audit -> audit.took().toMillis())));
    LongSummaryStatistics measured = requireNonNull(millis.get(true));
    return format(
        "%d ran, in %.0f ms on average and the slowest in %d ms (%d ms in the warm-up);"
            + " %d audits or offset polls failed",
        measured.getCount(),
        measured.getAverage(),
        Math.max(0, measured.getMax()),
        Math.max(0, requireNonNull(millis.get(false)).getMax()),
        outcome.failures().size());
  }

  private String describeResult(Scenario scenario) {
    if (outcome.verdict().wrong() > 0) {
      return outcome.verdict().wrong() + " WRONG ANSWERS";
    } else if (!outcome.verdict().unchecked().isEmpty()) {
      return "INCOMPLETE, with no wrong answer";
    }
    List<String> missed = new ArrayList<>();
    if (freshness.getValueAtPercentile(99) > FRESHNESS_TARGET_MILLIS) {
      missed.add("freshness p99 within 2 s");
    }
    scenario
        .viewsStalerThan(Duration.ofMillis(FRESHNESS_TARGET_MILLIS))
        .forEach(view -> missed.add(view + " p99 within 2 s"));
    if (latencies.getValueAtPercentile(99) > LATENCY_TARGET_MICROS) {
      missed.add("latency p99 within 10 ms");
    }
    // A query that is refused and answered at once is a miss all the same.
    if (100 * outcome.queries().measuredRefusals() > latencies.getTotalCount()) {
      missed.add("under 1% refused");
    }
    if (lagGrew()) {
      missed.add("level lag");
    }
    if (outcome.drill().filter(drill -> drill.lost().toMillis() > LOSS_TARGET_MILLIS).isPresent()) {
      missed.add("loss within 10 s");
    }
    if (outcome
        .drill()
        .filter(drill -> drill.answered().toMillis() > RESTORE_TARGET_MILLIS)
        .isPresent()) {
      missed.add("restore within 60 s");
    }
    return "all answers right; "
        + (missed.isEmpty() ? "targets met" : "targets missed: " + String.join(", ", missed));
  }

  private static String percentiles(Histogram histogram, Function<Long, String> millis) {
    return format(
        "p50 %s  p90 %s  p99 %s  p99.9 %s  max %s ms",
        millis.apply(histogram.getValueAtPercentile(50)),
        millis.apply(histogram.getValueAtPercentile(90)),
        millis.apply(histogram.getValueAtPercentile(99)),
        millis.apply(histogram.getValueAtPercentile(99.9)),
        millis.apply(histogram.getMaxValue()));
  }

  private static String latency(long micros) {
    return micros >= QueryResults.MISS_MICROS ? "miss" : format("%.2f", micros / 1e3);
  }

  private static String freshness(long millis) {
    return millis >= Freshness.NEVER_MILLIS ? "never" : Long.toString(millis);
  }

  private static String row(String label, String text) {
    return format("%-17s%s", label, text);
  }
}
