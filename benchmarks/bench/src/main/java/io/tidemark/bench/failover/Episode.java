package io.tidemark.bench.failover;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * What clients saw of one {@link GrayCase}, and whether that is good enough. Safe from any thread.
 */
final class Episode {
  private static final long SAMPLE_MILLIS = 20;
  private static final long FIFTH_SECOND_MILLIS = 4000;
  private static final long FAILED_MICROS = 3_600_000_000L;

  private final GrayCase what;
  private final int hitPort;
  private final long startMillis;
  private final Histogram queryMicros = new Histogram(3);
  private long healedMillis = Long.MAX_VALUE;
  private long endMillis = Long.MAX_VALUE;
  private long firstAnswerMillis = Long.MAX_VALUE;
  private long lastErrorMillis;
  private long refused;
  private long failed;

  /** Takes the SQL port of the node that is hit, whose own queries do not count, or else 0. */
  Episode(GrayCase what, int hitPort, long startMillis) {
    this.what = what;
    this.hitPort = hitPort;
    this.startMillis = startMillis;
  }

  /** Notes the fault's end, or the command that starts killed nodes. */
  synchronized void healed(long millis) {
    healedMillis = millis;
  }

  /** Notes that the cluster is well again, or is no longer waited for. */
  synchronized void end(long millis) {
    endMillis = Math.min(endMillis, millis);
  }

  /** A refused query is sent again, and one that failed otherwise ranks last. */
  synchronized void add(int port, long nowMillis, long latencyNanos, @Nullable String error) {
    if (port == hitPort || nowMillis > endMillis) {
      return;
    }
    if (error != null) {
      lastErrorMillis = nowMillis;
    } else if (nowMillis > healedMillis) {
      firstAnswerMillis = Math.min(firstAnswerMillis, nowMillis);
    }
    long dueMillis = nowMillis - latencyNanos / 1_000_000;
    if (dueMillis < startMillis || dueMillis >= healedMillis) {
      return;
    }
    if (error == null) {
      queryMicros.recordValue(Math.max(0, latencyNanos / 1000));
    } else if (QueryLoad.isRefusal(error)) {
      refused++;
    } else {
      failed++;
      queryMicros.recordValue(FAILED_MICROS);
    }
  }

  synchronized List<Target> judge(Schedule schedule, List<Sighting> sightings) {
    return judge(lags(schedule, sightings));
  }

  /** Takes the tables' lag in milliseconds, every 20 ms from the start to the end. */
  synchronized List<Target> judge(long[] lags) {
    double stale = secondsAfterHealing(startMillis + SAMPLE_MILLIS * lastStale(lags));
    return switch (what) {
      case GrayCase.None _, GrayCase.Half _ -> judgeDuring(lags, stale);
      case GrayCase.Kill _ -> List.of(Target.atMost("fresh after the start", stale, 30, "s"));
      case GrayCase.RestartAll _ ->
          List.of(
              Target.atMost("first answer", secondsAfterHealing(firstAnswerMillis), 10, "s")
                  .noting(
                      String.format(
                          Locale.ROOT,
                          "the last error at %.1f s",
                          secondsAfterHealing(lastErrorMillis))),
              Target.atMost("fresh after the start", stale, 40, "s"));
    };
  }

  @Override
  public String toString() {
    return what.toString();
  }

  private List<Target> judgeDuring(long[] lags, double staleSeconds) {
    int healed = (int) Math.min(lags.length, (healedMillis - startMillis) / SAMPLE_MILLIS);
    long[] sorted = Arrays.stream(lags, 0, healed).sorted().toArray();
    int fifth = (int) Math.min(healed, FIFTH_SECOND_MILLIS / SAMPLE_MILLIS);
    long worst = Arrays.stream(lags, fifth, healed).max().orElse(0);
    double p99Millis =
        queryMicros.getTotalCount() == 0
            ? Double.POSITIVE_INFINITY
            : queryMicros.getValueAtPercentile(99) / 1e3;
    return List.of(
        Target.atMost("freshness p99", sorted[sorted.length * 99 / 100] / 1e3, 3, "s"),
        Target.atMost("worst from the fifth second", worst / 1e3, 2, "s")
            .noting(String.format(Locale.ROOT, "stale until %.1f s after the end", staleSeconds)),
        Target.atMost("other gateways' p99", p99Millis, 25, "ms")
            .noting(String.format(Locale.ROOT, "%d refusals, %d failed", refused, failed)));
  }

  /** A lag is the age of the oldest event that the newest answer lacks. */
  private long[] lags(Schedule schedule, List<Sighting> sightings) {
    long[] lags = new long[(int) ((endMillis - startMillis) / SAMPLE_MILLIS)];
    int next = 0;
    long completeUntil = startMillis;
    for (int sample = 0; sample < lags.length; sample++) {
      long millis = startMillis + sample * SAMPLE_MILLIS;
      int seen = next;
      while (next < sightings.size() && sightings.get(next).seenMillis() <= millis) {
        next++;
      }
      if (next > seen) {
        completeUntil = sightings.get(next - 1).offsets().completeUntilMillis(schedule);
      }
      lags[sample] = Math.max(0, millis - completeUntil);
    }
    return lags;
  }

  private static int lastStale(long[] lags) {
    int last = lags.length - 1;
    while (last > 0 && lags[last] <= Second.FRESH_MILLIS) {
      last--;
    }
    return last;
  }

  private double secondsAfterHealing(long millis) {
    return Math.max(0, Math.min(millis, endMillis) - healedMillis) / 1e3;
  }
}
