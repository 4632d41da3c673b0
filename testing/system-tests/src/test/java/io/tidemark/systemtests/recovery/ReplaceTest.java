package io.tidemark.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(600)
@Tag("full-compiler")
class ReplaceTest {
  /** The event counts and sums of each version are its own, and all must fit the offsets. */
  private static final String AUDIT =
      """
      SELECT min(version), max(version), (SELECT min(version) FROM leaders), (SELECT max(version) FROM leaders),
             sum(events) = (SELECT sum(next_offset) FROM tidemark.source_offsets),
             sum(units) = min(version) * (SELECT units FROM total),
             max(units) = (SELECT max(units) FROM leaders),
             count(*) = (SELECT count(*) FROM sales WHERE events > 0)
      FROM sales\
      """;

  private static final String OLD = "1|1|1|1|t|t|t|t";
  private static final String NEW = "2|2|2|2|t|t|t|t";

  private final ExecutorService background = Executors.newSingleThreadExecutor();
  private LocalCluster cluster;

  @BeforeEach
  void start(@TempDir Path dir) {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
  }

  @AfterEach
  void stop() {
    background.shutdownNow();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void readersSeeOneWholeVersionThoughANodeIsKilled(boolean killsLeader, boolean atTheSwitch)
      throws Exception {
    createViewsOverHistory();
    int victim = node(killsLeader);
    try (Connection admin = cluster.connect((victim + 1) % 3);
        Connection reader = cluster.connect((victim + 2) % 3);
        Connection open = cluster.connect((victim + 2) % 3)) {
      String pin = Rows.of(reader, "SELECT pin_epoch()").getFirst();
      open.setAutoCommit(false);
      List<String> kept = Rows.of(open, "TABLE leaders");
      Statement sql = admin.createStatement();
      Future<?> replace = background.submit(() -> sql.execute(sales(2)));
      awaitBuild(reader, replace);
      if (atTheSwitch) {
        awaitDecisionToSwitch(reader);
      }
      cluster.kill(victim);

      String seen = OLD;
      while (!replace.isDone()) {
        String now = Rows.of(reader, AUDIT).getFirst();
        assertThat(now).isIn(seen, NEW);
        seen = now;
      }
      replace.get();
      assertThat(Rows.of(reader, AUDIT)).containsExactly(NEW);
      assertThat(Rows.of(open, "TABLE leaders")).isEqualTo(kept);
      assertThat(Rows.of(open, AUDIT)).containsExactly(OLD);
      sql.execute("SET read_epoch = " + pin);
      assertThat(Rows.of(admin, AUDIT)).containsExactly(OLD);
    }
  }

  @Test
  void aCancelEndsTheBuildAndChangesNothing() throws Exception {
    createViewsOverHistory();
    try (Connection admin = cluster.connect(0);
        Connection reader = cluster.connect(1);
        Statement sql = admin.createStatement()) {
      Future<?> replace = background.submit(() -> sql.execute(sales(2)));
      awaitBuild(reader, replace);
      sql.cancel();

      Throwable failure = catchThrowableOfType(ExecutionException.class, replace::get).getCause();
      assertThat(((SQLException) failure).getSQLState()).isEqualTo("57014");
      assertThat(Rows.of(reader, "TABLE tidemark.builds")).isEmpty();
      assertThat(Rows.of(reader, AUDIT)).containsExactly(OLD);
    }
  }

  @Test
  void theDeepestPlansPassThroughTheLogAndSurviveARestart() throws SQLException {
    String sum = "a" + " + 1".repeat(380);
    String steps =
        IntStream.range(0, 22)
            .mapToObj(i ->
                ", c%d AS (SELECT max(%s) AS a FROM c%d WHERE a > 0 GROUP BY a)"
                    .formatted(i + 1, "a" + " + 1".repeat(350), i))
            .collect(Collectors.joining());
    String stacked =
        IntStream.range(0, 20)
            .mapToObj(i ->
                ", c%d AS (SELECT %s AS a FROM c%d)".formatted(i + 1, "a" + " + 1".repeat(350), i))
            .collect(Collectors.joining());
    List<String> queries =
        List.of(
            "SELECT %s AS a FROM t".formatted(sum),
            "WITH c0 AS (TABLE t)%s TABLE c22".formatted(steps),
            "WITH c0 AS (TABLE t)%s TABLE c20".formatted(stacked));
    List<String> answers = List.of("381", "7701", "7001");
    try (Connection admin = cluster.connect(0);
        Statement sql = admin.createStatement()) {
      sql.execute("CREATE TABLE t (a integer)");
      for (int i = 0; i < queries.size(); i++) {
        sql.execute("CREATE MATERIALIZED VIEW v%d AS %s".formatted(i, queries.get(i)));
      }
    }
    cluster.killAll();
    cluster.restart();
    try (Connection admin = cluster.connect(1);
        Statement sql = admin.createStatement()) {
      sql.execute("INSERT INTO t VALUES (1)");
      for (int i = 0; i < queries.size(); i++) {
        assertThat(Rows.of(admin, "TABLE v" + i)).containsExactly(answers.get(i));
        assertThat(Rows.of(admin, queries.get(i))).containsExactly(answers.get(i));
      }
    }
  }

  private static String sales(int version) {
    return """
    CREATE OR REPLACE MATERIALIZED VIEW sales AS
    SELECT seller_id, %d AS version, count(*) AS events, sum(quantity * %1$d) AS units FROM orders GROUP BY seller_id\
    """
        .formatted(version);
  }

  private void createViewsOverHistory() throws SQLException {
    try (Connection admin = cluster.connect(0);
        Statement sql = admin.createStatement()) {
      sql.execute(
          """
          CREATE SOURCE orders (seller_id BIGINT, quantity INTEGER)
          WITH (connector = 'marketplace', stream = 'orders', rate = '20000', sellers = '2000', start = '%d')\
          """
              .formatted(System.currentTimeMillis() - 10_000_000));
      sql.execute(sales(1));
      sql.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(quantity) AS units FROM orders");
      sql.execute(
          "CREATE MATERIALIZED VIEW leaders AS SELECT * FROM sales ORDER BY units DESC, seller_id LIMIT 10");
      sql.execute("CREATE INDEX ON sales (events)");
    }
  }

  /** Returns the leading coordinator's number, or another node's. */
  private int node(boolean leading) throws SQLException {
    try (Connection admin = cluster.connect(0)) {
      String name =
          Rows.of(admin, "SELECT name FROM tidemark.nodes WHERE is_leader = " + leading).getFirst();
      return cluster.members().stream().map(LocalCluster.Member::name).toList().indexOf(name);
    }
  }

  /** A build leaves the list when its switch is in the log, two epochs before readers see it. */
  private static void awaitDecisionToSwitch(Connection reader) throws SQLException {
    while (!Rows.of(reader, "SELECT FROM tidemark.builds").isEmpty()) {
      Thread.onSpinWait();
    }
  }

  private static void awaitBuild(Connection reader, Future<?> replace) throws SQLException {
    while (Rows.of(reader, "SELECT FROM tidemark.builds WHERE name = 'sales' AND progress > 0")
        .isEmpty()) {
      assertThat(replace).as("the build is still under way").isNotDone();
    }
  }
}
