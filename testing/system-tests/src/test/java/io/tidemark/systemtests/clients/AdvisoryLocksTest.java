package io.tidemark.systemtests.clients;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** At most one session of the whole cluster has an advisory lock, whichever nodes fail. */
class AdvisoryLocksTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aLockLastsUntilItsLastUseItsTransactionOrItsSessionEnds() throws SQLException {
    try (Connection near = cluster.connect(0);
        Connection far = cluster.connect(1)) {
      try (Connection holder = cluster.connect(0)) {
        run(
            holder,
            "SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_lock(2), pg_advisory_lock(3)");
        run(holder, "BEGIN; SELECT pg_advisory_xact_lock(4)");
        assertThat(
                Rows.of(holder, "SELECT pg_advisory_unlock(1), pg_advisory_unlock(4)").getFirst())
            .matches("t.*f.*");
        for (int key = 1; key <= 4; key++) {
          assertThat(tries(near, key) || tries(far, key)).isFalse();
        }
        assertThatThrownBy(
                () -> run(far, "SET LOCAL lock_timeout = 50; SELECT pg_advisory_lock(1)"))
            .hasFieldOrPropertyWithValue("SQLState", "55P03");
        assertThatThrownBy(() -> run(far, "SET statement_timeout = 50; SELECT pg_advisory_lock(2)"))
            .hasFieldOrPropertyWithValue("SQLState", "57014");
        run(far, "RESET statement_timeout");
        run(holder, "COMMIT; SELECT pg_advisory_unlock(1)");
        eventually().until(() -> tries(far, 1) && tries(far, 4));
        assertThat(tries(near, 2)).isFalse();
      }
      eventually().until(() -> tries(near, 2) && tries(near, 3));
      run(far, "SELECT pg_advisory_unlock_all()");
      run(near, "DISCARD ALL");
      eventually().until(() -> tries(near, 1) && tries(far, 2));
    }
  }

  @Test
  void sessionsOfAllGatewaysTakeTurnsAndSeeEachOthersWrites() throws Exception {
    PostgresTools.psql(cluster.sqlPort(0), "CREATE TABLE turns (n int PRIMARY KEY)");
    AtomicInteger inside = new AtomicInteger();
    List<Callable<Boolean>> clients =
        IntStream.range(0, 6)
            .<Callable<Boolean>>mapToObj(client ->
                () -> {
                  try (Connection sql = cluster.connect(client % 3)) {
                    for (int i = 0; i < 8; i++) {
                      run(sql, "BEGIN; SELECT pg_advisory_xact_lock(7)");
                      assertThat(inside.incrementAndGet()).isOne();
                      run(sql, "INSERT INTO turns SELECT count(*) FROM turns");
                      inside.decrementAndGet();
                      run(sql, "COMMIT");
                    }
                  }
                  return true;
                })
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> each : threads.invokeAll(clients)) {
        each.get();
      }
    }
    assertThat(PostgresTools.psql(cluster.sqlPort(1), "SELECT max(n) FROM turns")).isEqualTo("47");
  }

  @Test
  void aPausedHolderLosesItsLockAndCommitsNothingWhileAnotherKeepsItsOwn() throws SQLException {
    PostgresTools.psql(cluster.sqlPort(0), "CREATE TABLE late (n int)");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection paused = cluster.connect(2);
        Connection writing = cluster.connect(2);
        Connection steady = cluster.connect(0);
        Connection rival = cluster.connect(1)) {
      run(steady, "SELECT pg_advisory_lock(8)");
      run(paused, "BEGIN; SELECT pg_advisory_xact_lock(9); INSERT INTO late VALUES (1)");
      run(writing, "SELECT pg_advisory_lock(11)");
      cluster.pause(2);
      Future<?> loneWrite = start(threads, writing, "INSERT INTO late VALUES (2)");
      try {
        run(rival, "SELECT pg_advisory_lock(9), pg_advisory_lock(11)");
        assertThat(tries(rival, 8)).isFalse();
      } finally {
        cluster.resume(2);
      }
      assertThatThrownBy(() -> run(paused, "COMMIT")).isInstanceOf(SQLException.class);
      assertThatThrownBy(loneWrite::get).hasCauseInstanceOf(SQLException.class);
      assertThat(Rows.of(steady, "SELECT count(*) FROM late")).containsExactly("0");
    }
  }

  @Test
  void aLockOutlastsTheCommitOfAClientThatHasGone() throws Exception {
    PostgresTools.psql(cluster.sqlPort(0), "CREATE TABLE loaded (n int)");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection holder = cluster.connect(0);
        Connection rival = cluster.connect(1)) {
      run(holder, "BEGIN; SELECT pg_advisory_xact_lock(10)");
      run(holder, "INSERT INTO loaded SELECT generate_series(1, 800000)");
      Future<?> commit = start(threads, holder, "COMMIT");
      eventually().until(() -> commit.isDone() || isBeingLoaded(rival));
      holder.abort(threads);
      run(rival, "SELECT pg_advisory_lock(10)");
      assertThat(Rows.of(rival, "SELECT count(*) FROM loaded WHERE n > 0"))
          .containsExactly("800000");
    }
  }

  private static boolean isBeingLoaded(Connection sql) {
    try {
      run(sql, "SET LOCAL lock_timeout = 1; INSERT INTO loaded VALUES (0)");
      return false;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).isEqualTo("55P03");
      return true;
    }
  }

  private static Future<?> start(ExecutorService threads, Connection sql, String text) {
    return threads.submit(() -> {
      run(sql, text);
      return true;
    });
  }

  private static boolean tries(Connection sql, int key) throws SQLException {
    return Rows.of(sql, "SELECT pg_try_advisory_lock(%d)::int".formatted(key)).equals(List.of("1"));
  }

  private static void run(Connection sql, String text) throws SQLException {
    try (Statement statement = sql.createStatement()) {
      statement.execute(text);
    }
  }
}
