package io.tidemark.bench.watch;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/** Asks the cluster twice a second how many copies of its shards are in sync. */
public final class CopyWatcher {
  private static final int COPIES = 3;
  private static final String SQL =
      """
      SELECT sum(copies_in_sync), sum(shards_led), count(*) FILTER (WHERE roles LIKE '%worker%')
      FROM tidemark.nodes
      """;

  private final Copies copies = new Copies(Instant.now());
  private final Supplier<Instant> troubledUntil;
  private final Poller poller;

  /** The most that were seen, since a node that is away leads no shard. */
  private long shards;

  /** Takes what gives the last moment so far of an injected fault or an operator's command. */
  public CopyWatcher(List<Gateway> gateways, Supplier<Instant> troubledUntil) {
    this.troubledUntil = troubledUntil;
    poller = new Poller(gateways, Duration.ofMillis(500), Duration.ofSeconds(3), this::look);
  }

  /** Stops asking, and returns what was seen. */
  public Copies end() {
    poller.close();
    return copies;
  }

  /** Asks once. */
  public static boolean areAllInSync(Connection connection) throws SQLException {
    Count count = Count.read(connection);
    return count.inSync() >= count.shardsLed() * count.copiesOfEach();
  }

  private void look(Connection connection) throws SQLException {
    Instant asked = Instant.now();
    Count count = Count.read(connection);
    shards = Math.max(shards, count.shardsLed());
    copies.add(
        new Copies.Look(asked, count.inSync(), shards * count.copiesOfEach(), troubledUntil.get()));
  }

  private record Count(long inSync, long shardsLed, long copiesOfEach) {
    static Count read(Connection connection) throws SQLException {
      try (PreparedStatement statement = connection.prepareStatement(SQL);
          ResultSet row = statement.executeQuery()) {
        row.next();
        return new Count(row.getLong(1), row.getLong(2), Math.min(COPIES, row.getLong(3)));
      }
    }
  }
}
