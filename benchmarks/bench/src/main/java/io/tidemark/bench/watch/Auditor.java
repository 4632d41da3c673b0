package io.tidemark.bench.watch;

import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs the audit query every ten seconds, and keeps its answers. */
public final class Auditor implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The units sold by item, by seller and by buyer, which must be equal. */
  public record Audit(long epoch, List<Long> totals, Duration took) {}

  private final Queue<Audit> audits = new ConcurrentLinkedQueue<>();
  private final Poller poller;

  public Auditor(List<Gateway> gateways) {
    poller = new Poller(gateways, PERIOD, PATIENCE, connection -> audits.add(audit(connection)));
  }

  public static Audit audit(Connection connection) throws SQLException {
    String sql = Scripts.query("audit");
    long startNanos = System.nanoTime();
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      if (!row.next()) {
        throw new SQLException("the audit returned no row", "02000");
      }
      return new Audit(
          row.getLong(1),
          List.of(row.getLong(2), row.getLong(3), row.getLong(4)),
          Duration.ofNanos(System.nanoTime() - startNanos));
    }
  }

  public List<Audit> audits() {
    return List.copyOf(audits);
  }

  public List<String> failures() {
    return poller.failures();
  }

  @Override
  public void close() {
    poller.close();
  }
}
