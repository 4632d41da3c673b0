package io.tidemark.bench.watch;

import io.tidemark.bench.load.Mix;
import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Knows where the first pages of the sellers' ranking ended a moment ago, as dashboards do. */
public final class PageEnds implements AutoCloseable {
  private static final int PAGE_ROWS = 20;

  private final AtomicIntegerArray units = new AtomicIntegerArray(Mix.PAGES);
  private final Poller poller;

  public PageEnds(List<Gateway> gateways) {
    poller = new Poller(gateways, Duration.ofSeconds(1), Duration.ofSeconds(30), this::read);
  }

  /** Returns the units of a page's last seller. */
  public int of(int page) {
    return units.get(page);
  }

  @Override
  public void close() {
    poller.close();
  }

  private void read(Connection connection) throws SQLException {
    String sql =
        "SELECT units FROM seller_revenue ORDER BY units DESC, seller_id LIMIT "
            + PAGE_ROWS * Mix.PAGES;
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      for (int row = 0; rows.next(); row++) {
        units.set(row / PAGE_ROWS, rows.getInt(1));
      }
    }
  }
}
