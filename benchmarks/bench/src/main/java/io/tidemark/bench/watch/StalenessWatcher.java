package io.tidemark.bench.watch;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Samples how far each relation trails its sources. */
public final class StalenessWatcher implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final String SQL =
      """
      SELECT name, kind = 'source', state = 'live', (extract(epoch FROM staleness) * 1000)::bigint
      FROM tidemark.relations
      """;

  private final Map<String, Histogram> liveMillis = new HashMap<>();
  private final Poller poller;
  private long samples;
  private volatile Duration ofStalestSource = Duration.ZERO;

  public StalenessWatcher(List<Gateway> gateways) {
    poller = new Poller(gateways, PERIOD, PATIENCE, this::look);
  }

  /** Returns that of the latest sample. */
  public Duration ofStalestSource() {
    return ofStalestSource;
  }

  /** Forgets the samples so far. */
  public synchronized void reset() {
    liveMillis.clear();
    samples = 0;
  }

  public synchronized String describe(String relation) {
    Histogram millis = liveMillisOf(relation);
    return "live in %d of %d samples, and then stale by p50 %d  p99 %d  max %d ms"
        .formatted(
            millis.getTotalCount(),
            samples,
            millis.getValueAtPercentile(50),
            millis.getValueAtPercentile(99),
            millis.getMaxValue());
  }

  /** Returns those of some relations that miss a freshness at p99. */
  public synchronized List<String> stalerThan(Duration target, List<String> relations) {
    return relations.stream()
        .filter(name -> !isFresh(liveMillisOf(name), samples, target))
        .toList();
  }

  /** A sample in which a relation was not live counts as stale. */
  static boolean isFresh(Histogram liveMillis, long samples, Duration target) {
    return samples > 0
        && 100 * liveMillis.getCountBetweenValues(0, target.toMillis()) >= 99 * samples;
  }

  @Override
  public void close() {
    poller.close();
  }

  private Histogram liveMillisOf(String relation) {
    return liveMillis.computeIfAbsent(relation, _ -> new Histogram(3));
  }

  private void look(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(SQL)) {
      note(rows);
    }
  }

  private synchronized void note(ResultSet rows) throws SQLException {
    long stalestMillis = 0;
    while (rows.next()) {
      long millis = Math.max(0, rows.getLong(4));
      if (!rows.wasNull() && rows.getBoolean(3)) {
        liveMillisOf(rows.getString(1)).recordValue(millis);
      }
      stalestMillis = rows.getBoolean(2) ? Math.max(stalestMillis, millis) : stalestMillis;
    }
    samples++;
    ofStalestSource = Duration.ofMillis(stalestMillis);
  }
}
