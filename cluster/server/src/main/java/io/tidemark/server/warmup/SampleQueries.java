package io.tidemark.server.warmup;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.SplittableRandom;

/** Queries of the usual shapes on a scratch cluster's views. They belong to one thread. */
public final class SampleQueries {
  private static final List<String> BY_KEY =
      List.of(
          "SELECT difference, y FROM merged WHERE k = ?",
          "SELECT formula FROM joined WHERE k = ?",
          "SELECT x, latest FROM merged WHERE k = ?",
          "SELECT t.minute, t.n, t.total, s.total FROM by_time AS t JOIN summed AS s ON s.k = t.k"
              + " WHERE t.k = ? ORDER BY t.minute DESC LIMIT 10");
  private static final List<String> SMALL_SCANS =
      List.of(
          "SELECT k, total FROM ranked ORDER BY total DESC, k LIMIT 10",
          "SELECT k, sum(n) FROM by_text GROUP BY k ORDER BY 2 DESC",
          "SELECT k, n FROM summed WHERE n < 5 ORDER BY n DESC, k LIMIT 10");
  private static final String LARGE_SCAN =
      "SELECT (SELECT sum(x) FROM merged), (SELECT sum(total) FROM summed), max(kinds) FROM joined";

  private final Connection connection;
  private final SplittableRandom random = new SplittableRandom();

  public SampleQueries(Connection connection) {
    this.connection = connection;
  }

  /** Looks up some keys, prepared and as plain text, and reads a small table. */
  public void runSmall() throws SQLException {
    for (String sql : BY_KEY) {
      try (PreparedStatement prepared = connection.prepareStatement(sql)) {
        for (int i = 0; i < 4; i++) {
          prepared.setLong(1, key());
          prepared.execute();
        }
      }
    }
    try (PreparedStatement several =
        connection.prepareStatement("SELECT k, x FROM merged WHERE k = ANY (?)")) {
      several.setObject(1, new long[] {key(), key(), key(), key(), key()});
      several.execute();
    }
    run(BY_KEY.get(random.nextInt(BY_KEY.size())).replace("?", Long.toString(key())));
    run(SMALL_SCANS.get(random.nextInt(SMALL_SCANS.size())));
  }

  public void runLarge() throws SQLException {
    run(LARGE_SCAN);
  }

  private void run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private long key() {
    return SampleEvents.key(random);
  }
}
