package io.tidemark.bench.archive;

import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A table over a generated stream, whose age a client watches during the backfills. */
final class LiveTable implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Connection sql;
  private final AtomicLong worstMillis = new AtomicLong();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  LiveTable(Gateway gateway) throws SQLException {
    sql = gateway.connect(Duration.ofMinutes(1));
    var _ =
        Scripts.value(
            sql,
            "CREATE SOURCE ticks (ts TIMESTAMPTZ) WITH (connector = 'marketplace', stream = 'orders', start = %d, rate = 30000)"
                .formatted(System.currentTimeMillis()));
    var _ =
        Scripts.value(sql, "CREATE MATERIALIZED VIEW newest AS SELECT max(ts) AS ts FROM ticks");
    var _ = timer.scheduleWithFixedDelay(this::look, 0, PAUSE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns by how many seconds it has trailed the clock at worst since the last call. */
  double takeWorstSeconds() {
    return worstMillis.getAndSet(0) / 1e3;
  }

  private void look() {
    long ageMillis;
    try {
      String newest =
          Scripts.value(sql, "SELECT (extract(epoch FROM ts) * 1000)::bigint FROM newest");
      ageMillis = newest.isEmpty() ? 0 : System.currentTimeMillis() - Long.parseLong(newest);
    } catch (SQLException e) {
      System.out.println("The live table was refused: " + e.getMessage());
      ageMillis = Integer.MAX_VALUE;
    }
    worstMillis.accumulateAndGet(ageMillis, Math::max);
  }

  @Override
  public void close() throws SQLException {
    timer.close();
    sql.close();
  }
}
