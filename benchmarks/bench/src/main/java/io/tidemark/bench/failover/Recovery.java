package io.tidemark.bench.failover;

import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What clients saw from one injected fault until the next. Safe from any thread. */
final class Recovery {
  private final String name;
  private final Set<Integer> failedPorts;
  private final long faultMillis;
  private final Histogram queryMicros = new Histogram(3);
  private long failedQueries;
  private long healedMillis = Long.MAX_VALUE;
  private long endMillis = Long.MAX_VALUE;

  /**
   * In milliseconds.
   *
   * @param resumed from the fault to the end of the longest stall that began before it was healed
   * @param laterStall the longest stall after that, while the node came back
   * @param fresh from the fault to the last moment at which the tables were stale, or 0
   */
  record Figures(long resumed, long laterStall, long lag, long fresh) {}

  /** Takes the SQL ports of the nodes that are away, whose own queries do not count. */
  Recovery(String name, Set<Integer> failedPorts, long faultMillis) {
    this.name = name;
    this.failedPorts = failedPorts;
    this.faultMillis = faultMillis;
  }

  long ageMillis() {
    return System.currentTimeMillis() - faultMillis;
  }

  synchronized void healed(long millis) {
    healedMillis = millis;
  }

  synchronized void end(long millis) {
    endMillis = Math.min(endMillis, millis);
  }

  synchronized void add(Gateway gateway, long latencyNanos, @Nullable String error) {
    if (failedPorts.contains(gateway.port())) {
      return;
    }
    if (error == null) {
      queryMicros.recordValue(Math.max(0, latencyNanos / 1000));
    } else {
      failedQueries++;
    }
  }

  /** A stall lasts from one epoch that brings events to the next. */
  synchronized Figures figures(Schedule schedule, List<Sighting> sightings) {
    long longest = 0;
    long resumed = 0;
    long laterStall = 0;
    long lag = 0;
    long fresh = 0;
    for (int at = 0; at < sightings.size() && sightings.get(at).seenMillis() < endMillis; ) {
      Sighting shown = sightings.get(at);
      while (at < sightings.size()
          && sightings.get(at).offsets().events() == shown.offsets().events()) {
        at++;
      }
      long until =
          at < sightings.size() ? Math.min(sightings.get(at).seenMillis(), endMillis) : endMillis;
      if (until <= faultMillis) {
        continue;
      }
      long stall = until - shown.seenMillis();
      if (shown.seenMillis() >= healedMillis) {
        laterStall = Math.max(laterStall, stall);
      } else if (stall > longest) {
        longest = stall;
        resumed = until - faultMillis;
      }
      long behind = until - shown.offsets().completeUntilMillis(schedule);
      lag = Math.max(lag, behind);
      fresh = behind > Second.FRESH_MILLIS ? until - faultMillis : fresh;
    }
    return new Figures(resumed, laterStall, lag, fresh);
  }

  static String header() {
    return row("fault (ms)", "resumed", "return", "lag", "fresh", "p99.9", "longest", "failed");
  }

  synchronized String describe(Schedule schedule, List<Sighting> sightings) {
    Figures figures = figures(schedule, sightings);
    boolean anyQuery = queryMicros.getTotalCount() + failedQueries > 0;
    return row(
        name,
        figures.resumed(),
        figures.laterStall(),
        figures.lag(),
        faultMillis + figures.fresh() >= endMillis ? "never" : figures.fresh(),
        anyQuery ? Math.ceilDiv(queryMicros.getValueAtPercentile(99.9), 1000) : "-",
        anyQuery ? Math.ceilDiv(queryMicros.getMaxValue(), 1000) : "-",
        anyQuery ? failedQueries : "-");
  }

  private static String row(Object... cells) {
    return String.format(Locale.ROOT, "%-21s%8s%7s%7s%7s%6s%8s%7s", cells);
  }
}
