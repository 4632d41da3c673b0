package io.tidemark.systemtests.limits;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.NodeLogs;
import io.tidemark.testkit.Waiting;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;

/**
 * A small cluster with a view that has nothing to do with a test's input. A thread writes to its
 * table all the time, and measures how long each change takes to show. Only timed tests may make
 * one.
 */
@Tag("timed")
final class Bystander implements AutoCloseable {
  /**
   * Far above the promised two seconds, since a busy machine stalls too. The faults last longer.
   */
  private static final Duration STALL = Duration.ofSeconds(10);

  final LocalCluster cluster;
  final Connection sql;
  private final Thread writer = new Thread(this::write, "bystander");
  private final AtomicLong longestNanos = new AtomicLong();
  private final AtomicLong rounds = new AtomicLong();
  private volatile boolean closed;
  private volatile @Nullable SQLException failure;

  Bystander(Path dir) throws SQLException {
    cluster =
        LocalCluster.start(
            dir, new LocalCluster.Options(3, 0, System.getProperty("memory", "1g"), 16, "", ""));
    sql = cluster.connect(0);
    run("CREATE TABLE beats (n bigint)");
    run("CREATE MATERIALIZED VIEW bystander AS SELECT count(*) AS n FROM beats");
    writer.start();
  }

  /** Returns the first value of a statement's result, or else its count of rows. */
  String run(String statement) throws SQLException {
    return run(sql, statement);
  }

  /** Does the same once the views that a query reads have worked off their bursts. */
  String runAfterBursts(String query) throws SQLException {
    return Waiting.firstAnswer(() -> run(query), "57P03");
  }

  static String run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return Long.toString(statement.getLargeUpdateCount());
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getString(1) : "";
    }
  }

  void assertFails(String statement, String sqlState, String message) {
    assertFails(sql, statement, sqlState, message);
  }

  static void assertFails(
      Connection connection, String statement, String sqlState, String message) {
    assertThatThrownBy(() -> run(connection, statement))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(sqlState));
  }

  /** Checks that no node has died and the view has not stalled since the last check. */
  void assertUnharmed(String input) throws InterruptedException {
    assertNotStalled(input);
    assertAlive(input);
  }

  /** The log is part of the failure, since a test's output is not always kept. */
  private void assertAlive(String input) {
    for (LocalCluster.Member node : cluster.status()) {
      assertThat(node.pid())
          .as(() -> "%s after %s%n%s".formatted(node.name(), input, NodeLogs.endOf(node.logFile())))
          .isPresent();
    }
  }

  void assertNotStalled(String input) {
    long before = rounds.get();
    eventually().until(() -> rounds.get() >= before + 2 || failure != null);
    Duration longest = Duration.ofNanos(longestNanos.getAndSet(0));
    System.out.printf("%s: the bystander waited at most %d ms%n", input, longest.toMillis());
    if (failure != null || longest.compareTo(STALL) >= 0) {
      assertAlive(input);
    }
    assertThat((Throwable) failure).as(input).isNull();
    assertThat(longest).as(input).isLessThan(STALL);
  }

  private void write() {
    try (Connection own = cluster.connect(1)) {
      while (!closed) {
        long start = System.nanoTime();
        run(own, "INSERT INTO beats VALUES (1)");
        String count = run(own, "SELECT n FROM bystander");
        longestNanos.accumulateAndGet(System.nanoTime() - start, Math::max);
        if (!count.equals(Long.toString(rounds.get() + 1))) {
          throw new SQLException(
              "the bystander counts %s after %d rows".formatted(count, rounds.get() + 1));
        }
        rounds.incrementAndGet();
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    } catch (SQLException e) {
      failure = e;
    }
  }

  @Override
  public void close() throws SQLException {
    closed = true;
    try (cluster) {
      sql.close();
    }
  }
}
