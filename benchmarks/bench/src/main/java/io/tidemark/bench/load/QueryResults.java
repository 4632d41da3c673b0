package io.tidemark.bench.load;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** What became of the queries. Safe from any thread. Latencies are in microseconds. */
public final class QueryResults {
  /** The latency that a query without an answer is given: an hour. */
  public static final long MISS_MICROS = 3_600_000_000L;

  private static final int DIGITS = 3;
  private static final int SQLSTATE_LENGTH = 5;

  private final Map<Query.Kind, Histogram> measured = new EnumMap<>(Query.Kind.class);
  private final Recorder recent = new Recorder(MISS_MICROS, DIGITS);
  private final Map<String, Misses> misses = new ConcurrentHashMap<>();
  private final Queue<Answer> samples = new ConcurrentLinkedQueue<>();

  private final LongAdder refusals = new LongAdder();
  private final LongAdder measuredRefusals = new LongAdder();
  private volatile long lastRefusalMillis;

  private record Misses(String example, LongAdder count) {}

  QueryResults() {
    for (Query.Kind kind : Query.Kind.values()) {
      measured.put(kind, new ConcurrentHistogram(MISS_MICROS, DIGITS));
    }
  }

  /** Returns the latencies of the measured queries of one kind. */
  public Histogram latencies(Query.Kind kind) {
    return requireNonNull(measured.get(kind));
  }

  public Histogram latencies() {
    Histogram all = new Histogram(MISS_MICROS, DIGITS);
    measured.values().forEach(all::add);
    return all;
  }

  /** Returns the latencies of all queries that ended since the last call, measured or not. */
  public Histogram takeRecent() {
    return recent.getIntervalHistogram();
  }

  /** Returns how many measured queries failed with each SQLSTATE, under one of its messages. */
  public SortedMap<String, Long> misses() {
    SortedMap<String, Long> counts = new TreeMap<>();
    misses.values().forEach(kind -> counts.put(kind.example(), kind.count().sum()));
    return counts;
  }

  public List<Answer> samples() {
    return List.copyOf(samples);
  }

  void add(Query.Kind kind, boolean isMeasured, long latencyNanos, @Nullable String error) {
    long micros = error == null ? Math.clamp(latencyNanos / 1000, 0, MISS_MICROS) : MISS_MICROS;
    recent.recordValue(micros);
    if (isMeasured) {
      latencies(kind).recordValue(micros);
      if (error != null) {
        String state = error.substring(0, Math.min(error.length(), SQLSTATE_LENGTH));
        misses.computeIfAbsent(state, _ -> new Misses(error, new LongAdder())).count().increment();
      }
    }
  }

  /** Returns how often a query has been refused so far, in the warm-up too. */
  public long refusals() {
    return refusals.sum();
  }

  public long measuredRefusals() {
    return measuredRefusals.sum();
  }

  /** Returns the wall time of the latest refusal, if there was one. */
  public long lastRefusalMillis() {
    return lastRefusalMillis;
  }

  void addRefusal(boolean isMeasured) {
    refusals.increment();
    measuredRefusals.add(isMeasured ? 1 : 0);
    lastRefusalMillis = System.currentTimeMillis();
  }

  void addSample(Answer answer) {
    samples.add(answer);
  }
}
