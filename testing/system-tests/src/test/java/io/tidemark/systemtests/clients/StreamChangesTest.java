package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Streams over relations whose indexes and columns change. */
@Timeout(120)
@SharedCluster
class StreamChangesTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void start(LocalCluster shared) {
    cluster = shared;
  }

  @Test
  void aRowIsNotDoubledWhenItsIndexFailsAndRecovers() throws SQLException {
    run(
        """
        CREATE TABLE orders (id int PRIMARY KEY, amount int, quantity int);
        INSERT INTO orders VALUES (1, 10, 2), (2, 20, 4);
        """);
    run(
        "CREATE MATERIALIZED VIEW sales AS SELECT id, sum(amount) AS revenue,"
            + " sum(amount) / sum(quantity) AS price FROM orders GROUP BY id");
    run("CREATE INDEX ON sales (revenue)");
    try (Subscriber stream = subscribe("(SELECT id, revenue FROM sales WHERE revenue > 5)")) {
      stream.until("commit", 0);
      for (int quantity : List.of(0, 4)) {
        long epoch = run("UPDATE orders SET quantity = %d WHERE id = 2".formatted(quantity));
        assertThat(stream.until("commit", epoch)).containsExactly("1 10", "2 20");
      }
    }
  }

  @Test
  void aLargeStreamOutlastsAnAddedColumnAndADroppedIndex() throws SQLException {
    run(
        """
        CREATE TABLE notes (id int PRIMARY KEY, n int, body text);
        INSERT INTO notes SELECT i, 0, '' FROM generate_series(1, 50000) i;
        """);
    run("CREATE INDEX unused ON notes (n)");
    long pin = value("SELECT pin_epoch()");
    run("ALTER TABLE notes ADD COLUMN more int");
    run("DROP INDEX unused");
    long epoch = run("UPDATE notes SET n = 1 WHERE id = 7");

    // Both results together would be far more than a gateway can compare.
    String wide = "(SELECT id, n, repeat('x', 4000) || body AS body FROM notes)";
    try (Subscriber stream = subscribe(wide + " AFTER " + pin)) {
      stream.rows.add("7 0 " + "x".repeat(4000));
      assertThat(stream.until("commit", epoch)).containsExactly("7 1 " + "x".repeat(4000));
    }
  }

  private static Subscriber subscribe(String what) throws SQLException {
    return new Subscriber(cluster.connect(1), "SUBSCRIBE " + what);
  }

  /** Returns an epoch that has the change. */
  private static long run(String sql) throws SQLException {
    try (Connection connection = cluster.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
    return value("SELECT current_epoch()");
  }

  private static long value(String sql) throws SQLException {
    try (Connection connection = cluster.connect(0);
        ResultSet result = connection.createStatement().executeQuery(sql)) {
      result.next();
      return result.getLong(1);
    }
  }
}
