package io.tidemark.bench.peakday;

import io.tidemark.bench.load.Query;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.load.QueryResults;
import io.tidemark.bench.wire.Gateway;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Keeps the queries' latencies, in microseconds, by the second in which each was due. */
final class Latencies implements QueryLoad.Listener {
  private record Key(long second, boolean dashboards) {}

  private final Map<Key, Histogram> histograms = new ConcurrentHashMap<>();

  @Override
  public void ended(Gateway gateway, long latencyNanos, @Nullable String error) {
    // A refusal that is retried counts in the latency of the query's last try.
  }

  @Override
  public void settled(Query.Kind kind, long latencyNanos, boolean answered) {
    long dueMillis = System.currentTimeMillis() - latencyNanos / 1_000_000;
    long micros = answered ? Math.max(0, latencyNanos / 1000) : QueryResults.MISS_MICROS;
    histograms.compute(
        new Key(dueMillis / 1000, kind.isDashboard()),
        (_, old) -> {
          Histogram histogram = old == null ? new Histogram(2) : old;
          histogram.recordValue(micros);
          return histogram;
        });
  }

  /**
   * Returns those of the dashboards or of the point queries, in seconds counted from an instant.
   */
  Histogram during(long startMillis, BitSet seconds, boolean dashboards) {
    Histogram all = new Histogram(2);
    seconds.stream()
        .mapToObj(second -> new Key(startMillis / 1000 + second, dashboards))
        .flatMap(key -> Stream.ofNullable(histograms.get(key)))
        .forEach(all::add);
    return all;
  }
}
