package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every way to read a table shows its old rows while a large write is being applied. */
@Timeout(180)
class LockedTablesTest {
  private static final String SUM = "SELECT count(*) || ' ' || sum(n) FROM items";
  private static final String SOME = "SELECT id, n FROM items WHERE id % 25000 = 0";
  private static final String[] OLD = {"0 0", "25000 0", "50000 0"};
  private static final String[] NEW = {"0 0", "25000 1", "50000 1"};

  @Test
  void readersSeeNothingOfItAndConflictWithAllOfIt(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(dir, new LocalCluster.Options(3, 0, "1g", 16, "", ""));
        Connection writer = cluster.connect(0);
        Connection reader = cluster.connect(1)) {
      run(
          writer,
          "CREATE TABLE items (id int PRIMARY KEY, n int, pad text); CREATE INDEX ON items (n)");
      run(
          writer,
          "INSERT INTO items SELECT i, 0, repeat('p', 300) FROM generate_series(0, 50000) i");
      try (Subscriber follower =
          new Subscriber(cluster.connect(2), "SUBSCRIBE (%s)".formatted(SOME))) {
        assertThat(follower.until("commit", 0)).containsExactly(OLD);
        CompletableFuture<Long> end = new CompletableFuture<>();
        FutureTask<List<String>> followed = follow(follower, end);
        FutureTask<String> write =
            new FutureTask<>(() -> run(writer, "UPDATE items SET n = 1 WHERE id > 0"));
        Thread.ofPlatform().start(write);

        run(reader, "SET lock_timeout = '1ms'");
        reader.setAutoCommit(false);
        while (!run(reader, "SELECT state FROM tidemark.relations WHERE name = 'items'")
            .equals("behind")) {
          assertThat(write).isNotDone();
          reader.rollback();
        }
        long pin = Long.parseLong(run(reader, "SELECT pin_epoch()"));
        assertThat(run(reader, SUM)).isEqualTo("50001 0");
        assertThat(run(reader, "SELECT count(*) FROM items WHERE n = 1")).isEqualTo("0");
        assertThat(run(reader, "UPDATE items SET n = n + 5 WHERE id = 1")).isEqualTo("1");
        try (Connection impatient = cluster.connect(2)) {
          run(impatient, "SET lock_timeout = '1ms'");
          while (!write.isDone()) {
            assertThat(run(impatient, SUM)).isIn("50001 0", "50001 50000");
            assertThat(run(impatient, "SELECT n FROM items WHERE id = 0")).isEqualTo("0");
          }
          assertThat(write.get()).isEqualTo("50000");
          assertThat(run(impatient, SUM)).isEqualTo("50001 50000");
        }
        assertThat(catchThrowableOfType(SQLException.class, reader::commit).getSQLState())
            .isEqualTo("40001");

        long after = Long.parseLong(run(writer, "SELECT current_epoch()"));
        end.complete(after);
        assertThat(followed.get()).containsExactly(NEW);
        assertThat(Subscriber.rowsAt(writer, pin, SOME)).containsExactly(OLD);
        Connection pinned = cluster.connect(2);
        run(pinned, "SET read_epoch = " + pin);
        try (Subscriber resumed = new Subscriber(pinned, "SUBSCRIBE (%s)".formatted(SOME))) {
          assertThat(resumed.until("commit", pin)).containsExactly(OLD);
          assertThat(resumed.until("commit", after)).containsExactly(NEW);
        }

        assertThatThrownBy(() ->
                Commands.run(
                        Commands.tidemark(
                            "backup",
                            "--gateway=" + cluster.sqlPort(0),
                            "--epoch=" + pin,
                            "--dir=" + dir.resolve("backup")))
                    .checkedOutput())
            .as("its copy would have the new rows")
            .hasMessageContaining("cannot be backed up, since a large write to \"items\"");
      }
      pinsReadAViewOfTheTable(writer, reader);
      try (Connection impatient = cluster.connect(2);
          Subscriber follower = new Subscriber(cluster.connect(1), "SUBSCRIBE total")) {
        queriesReadItToo(writer, impatient, follower);
      }
    }
  }

  private static void queriesReadItToo(Connection writer, Connection reader, Subscriber follower)
      throws Exception {
    assertThat(follower.until("commit", 0)).containsExactly("100002");
    FutureTask<String> write = new FutureTask<>(() -> run(writer, "UPDATE items SET n = 3"));
    Thread.ofPlatform().start(write);
    run(reader, "SET lock_timeout = '1ms'");
    reader.setAutoCommit(false);
    while (!run(reader, "SELECT state FROM tidemark.relations WHERE name = 'items'")
        .equals("behind")) {
      assertThat(write).isNotDone();
      reader.rollback();
    }
    assertThat(run(reader, "TABLE total")).isEqualTo("100002");
    assertThat(write.get()).isEqualTo("50001");
    long after = Long.parseLong(run(writer, "SELECT current_epoch()"));
    assertThat(follower.until("commit", after)).containsExactly("150003");
  }

  private static void pinsReadAViewOfTheTable(Connection writer, Connection reader)
      throws Exception {
    run(writer, "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM items");
    reader.setAutoCommit(true);
    run(reader, "RESET lock_timeout");
    FutureTask<String> write = new FutureTask<>(() -> run(writer, "UPDATE items SET n = 2"));
    Thread.ofPlatform().start(write);
    while (!run(reader, "SELECT state FROM tidemark.relations WHERE name = 'items'")
        .equals("behind")) {
      assertThat(write).isNotDone();
    }
    run(reader, "SET read_epoch = " + run(reader, "SELECT pin_epoch()"));
    assertThat(run(reader, "TABLE total")).isEqualTo("100002");
    assertThat(write.get()).isEqualTo("50001");
  }

  /** Reads on up to an epoch, since a stream that is left unread during a long write is cut off. */
  private static FutureTask<List<String>> follow(Subscriber follower, CompletableFuture<Long> end) {
    FutureTask<List<String>> task =
        new FutureTask<>(() -> {
          List<String> rows;
          do {
            rows = follower.until("commit", 0);
            assertThat(rows).isIn(List.of(OLD), List.of(NEW));
          } while (follower.epoch < end.getNow(Long.MAX_VALUE));
          return rows;
        });
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static String run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
      return rows != null && rows.next() ? rows.getString(1) : "" + statement.getUpdateCount();
    }
  }
}
