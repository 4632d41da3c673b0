package io.tidemark.bench.watch;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/** Asks the cluster every second what its workers hold. */
public final class StorageWatcher implements AutoCloseable {
  private static final String SQL =
      """
      SELECT max(memory), sum(disk), sum(live)
      FROM (SELECT sum(memory_bytes) AS memory, sum(disk_bytes) AS disk,
                   sum(disk_bytes) FILTER (WHERE purpose = 'live rows') AS live
            FROM tidemark.storage GROUP BY node) AS nodes
      """;

  /**
   * The workers' bytes.
   *
   * @param memoryBytes in the largest store
   * @param liveBytes the part of the disks' bytes that is the newest versions of rows
   */
  public record Stored(long memoryBytes, long diskBytes, long liveBytes) {}

  private final Poller poller;
  private volatile Stored latest = new Stored(0, 0, 0);

  public StorageWatcher(List<Gateway> gateways) {
    poller = new Poller(gateways, Duration.ofSeconds(1), Duration.ofSeconds(5), this::look);
  }

  public Stored latest() {
    return latest;
  }

  @Override
  public void close() {
    poller.close();
  }

  private void look(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(SQL)) {
      if (row.next()) {
        latest = new Stored(row.getLong(1), row.getLong(2), row.getLong(3));
      }
    }
  }
}
