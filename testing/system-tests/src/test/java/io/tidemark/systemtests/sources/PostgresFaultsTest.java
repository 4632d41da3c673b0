package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eagerly;
import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A PostgreSQL source stays exact while nodes and its server fail, and beside copies of either. */
@Timeout(300)
class PostgresFaultsTest {
  private static PostgresServer server;
  private static LocalCluster cluster;
  private PostgresRig rig;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    server = PostgresServer.start(PostgresRig.SETTINGS);
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    server.close();
  }

  @BeforeEach
  void prepare() throws SQLException {
    rig = new PostgresRig(server, cluster);
  }

  @AfterEach
  void clear() throws SQLException {
    rig.close();
  }

  @Test
  void noReadSeesAnotherTotal() throws Exception {
    try (Transfers transfers = new Transfers(rig)) {
      rig.follow("stock", "reserved");
      rig.run(
          "CREATE MATERIALIZED VIEW total AS SELECT sum(units) FROM (SELECT units FROM stock UNION ALL SELECT units FROM reserved) u");
      transfers.watch(Transfers.SUM_OF_TABLES);
      transfers.watch("TABLE total");
      transfers.awaitProgress();

      // A paused reader still holds the slot.
      int reader = readingNode();
      cluster.pause(reader);
      String holder = holder();
      eventually().until(() -> !List.of("null", holder).contains(holder()));
      cluster.resume(reader);
      transfers.awaitProgress();

      reader = readingNode();
      try (Connection other = cluster.connect((reader + 1) % 3)) {
        long before = offset(other);
        rig.upstream(
            """
            BEGIN; LOCK reserved, stock; UPDATE stock SET units = units - 20;
            INSERT INTO reserved (item, units) SELECT item, 1 FROM stock, generate_series(1, 20); COMMIT\
            """);
        eagerly().until(() -> isHalfApplied(other) || offset(other) > before + 30_000_000);
      }
      cluster.kill(reader);
      cluster.restart();
      transfers.awaitProgress();

      reader = readingNode();
      Future<?> adding =
          duringCopy(reader, "CREATE TABLE again FROM SOURCE shop (REFERENCE reserved)");
      cluster.kill(reader);
      cluster.restart();
      adding.get();
      transfers.watch(Transfers.SUM_OF_TABLES.replace("reserved", "again"));
      transfers.awaitProgress();

      server.shutDown("fast");
      server.startAgain();
      transfers.awaitProgress();

      Future<?> copying = duringCopy(reader, "ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
      server.shutDown("immediate");
      server.startAgain();
      copying.get();
      transfers.awaitProgress();
    }
    rig.assertSame("TABLE stock", "SELECT count(*), sum(id * item), sum(units) FROM reserved");
  }

  /**
   * Starts a statement on a node that does not read, and returns once it copies rows or is over.
   */
  private Future<?> duringCopy(int reader, String statement) throws SQLException {
    int node = (reader + 1) % 3;
    Future<?> task =
        PostgresRig.start(() -> {
          try (Connection connection = cluster.connect(node)) {
            PostgresRig.run(connection, statement);
          }
        });
    try (Connection upstream = rig.connectUpstream()) {
      eagerly()
          .until(() ->
              task.isDone()
                  || !Rows.of(
                          upstream,
                          "SELECT FROM pg_stat_progress_copy WHERE tuples_processed > 50000")
                      .isEmpty());
    }
    return task;
  }

  private static boolean isHalfApplied(Connection connection) throws SQLException {
    return Rows.of(connection, "SELECT state FROM tidemark.relations WHERE name = 'stock'")
        .contains("behind");
  }

  private static long offset(Connection connection) throws SQLException {
    return Long.parseLong(
        Rows.of(connection, "SELECT next_offset FROM tidemark.source_offsets").getFirst());
  }

  private String holder() throws SQLException {
    return rig.upstreamRows("SELECT active_pid FROM pg_replication_slots").getFirst();
  }

  /** Finds the process that has the reader's thread. */
  private static int readingNode() {
    return eventually()
        .until(
            () -> IntStream.range(0, 3).filter(PostgresFaultsTest::reads).boxed().toList(),
            nodes -> nodes.size() == 1)
        .getFirst();
  }

  private static boolean reads(int node) {
    long pid = cluster.members().get(node).pid().orElseThrow();
    return Commands.run("sh", "-c", "cat /proc/%d/task/*/comm; true".formatted(pid))
        .checkedOutput()
        .contains("postgres-reader");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderCopyOfTheServerStopsTheSourceEvenIfItHasWrittenMore(
      boolean lacksASnapshot, @TempDir Path dir) throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    rig.follow("t");
    server.shutDown("fast");
    Commands.run("cp", "-a", server.folder().toString(), dir + "/copy").checkedOutput();
    server.startAgain();
    rig.upstream("INSERT INTO t VALUES (2)");
    if (lacksASnapshot) {
      rig.run("ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
    }
    rig.assertSame("TABLE t");
    String read =
        rig.upstreamRows("SELECT confirmed_flush_lsn FROM pg_replication_slots").getFirst();
    rig.run("ALTER SOURCE shop PAUSE");
    server.shutDown("immediate");
    Commands.run("rm", "-r", server.folder().toString()).checkedOutput();
    Commands.run("mv", dir + "/copy", server.folder().toString()).checkedOutput();
    server.startAgain();
    rig.upstream(
        "CREATE TABLE unpublished AS SELECT generate_series(1, 2000)",
        "INSERT INTO t SELECT generate_series(3, 2000)");
    assertThatThrownBy(() ->
            rig.run(
                "SET statement_timeout = '2s'",
                "SELECT wait_for_lsn('shop', '%s')".formatted(read)))
        .hasMessageContaining("timeout");
    for (int attempt = 0; attempt < 3; attempt++) {
      rig.run("ALTER SOURCE shop RESUME");
      assertThat(rig.awaitStop()).contains("older copy");
    }
    assertThat(rig.rows("TABLE t")).containsExactly("1", "2");
    rig.run("ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
    rig.assertSame("TABLE t");
  }

  @Test
  void aFetchedValueThatTheServerLosesIsNotKept() throws SQLException {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, %s)"
            .formatted(PostgresRig.LARGE));
    rig.follow("t");
    rig.run("ALTER SOURCE shop PAUSE");
    eventually()
        .until(() -> rig.upstreamRows("SELECT FROM pg_replication_slots WHERE active").isEmpty());
    rig.upstream("UPDATE t SET id = 2");
    // Only these two would write the next commit to the disk.
    for (String pid :
        rig.upstreamRows(
            "SELECT pid FROM pg_stat_activity WHERE backend_type IN ('walwriter', 'background writer')")) {
      Commands.run("kill", "-STOP", pid).checkedOutput();
    }
    rig.upstream("SET synchronous_commit = off", "UPDATE t SET body = 'lost'");
    rig.run("ALTER SOURCE shop RESUME");
    eventually()
        .until(() -> !rig.upstreamRows("SELECT FROM pg_replication_slots WHERE active").isEmpty());
    rig.upstream("SELECT pg_sleep(2)");
    server.shutDown("immediate");
    server.startAgain();

    rig.upstream("CREATE TABLE unpublished AS SELECT generate_series(1, 2000)");
    rig.assertSame("TABLE t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", slot = 'named'"})
  void aDroppedSourcesSlotGoesAlthoughItsServerAndAllNodesWereAway(String slot)
      throws SQLException {
    rig.run(rig.createSource("shop", slot));
    server.shutDown("fast");
    rig.run("DROP SOURCE shop");
    IntStream.range(0, 3).forEach(cluster::kill);
    cluster.restart();
    server.startAgain();
    eventually().until(() -> rig.slots().isEmpty());
  }

  @Test
  void anotherServerIsFollowedOnlyAfterANewSnapshot() throws Exception {
    rig.upstream(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50000)");
    rig.follow("t");
    try (PostgresServer second = PostgresServer.start(PostgresRig.SETTINGS);
        PostgresRig other = new PostgresRig(second, cluster)) {
      other.upstream(
          "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0), (1)",
          "ALTER PUBLICATION \"For us\" ADD TABLE t");
      rig.run("ALTER SOURCE shop SET (port = '%d')".formatted(second.port()));
      assertThat(rig.awaitStop()).contains("another server");
      rig.run("ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
      other.upstream("INSERT INTO t VALUES (2)");
      other.assertSame("TABLE t");
      eventually().until(() -> rig.slots().isEmpty());
    }
  }

  @Test
  void aSlotOutlastsAnotherNameOfItsServer() throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY)");
    rig.follow("t");
    rig.run("ALTER SOURCE shop PAUSE", "ALTER SOURCE shop SET (host = 'localhost')");
    rig.upstream("SELECT pg_sleep(3); INSERT INTO t VALUES (1)");
    rig.run("ALTER SOURCE shop RESUME");
    rig.assertSame("TABLE t");

    rig.run("ALTER SOURCE shop RESUME WITH (snapshot = 'again')", "ALTER SOURCE shop PAUSE");
    rig.upstream("SELECT pg_sleep(4); INSERT INTO t VALUES (2)");
    rig.run("ALTER SOURCE shop RESUME");
    rig.assertSame("TABLE t");
  }

  @Test
  void anotherClientsSlotOfTheSameNameIsNeverDropped() throws Exception {
    rig.run(rig.createSource("shop", ", slot = 'named'"));
    String again = "ALTER SOURCE shop RESUME WITH (snapshot = 'again')";
    try (PostgresServer second = PostgresServer.start(PostgresRig.SETTINGS);
        PostgresRig other = new PostgresRig(second, cluster)) {
      String create = "SELECT pg_create_logical_replication_slot('named', 'pgoutput')";
      String drop = "SELECT pg_drop_replication_slot('named')";
      other.upstream(create);
      rig.run("ALTER SOURCE shop SET (port = '%d')".formatted(second.port()));
      rig.awaitStop();
      assertThatThrownBy(() -> rig.run(again)).hasMessageContaining("already exists");
      other.upstream(drop);
      rig.run(again);
      other.catchUp();

      // A slot of that name on the server that it has left is no longer its own either.
      eventually().until(() -> rig.slots().isEmpty());
      rig.upstream(create);
      rig.run("ALTER SOURCE shop SET (port = '%d')".formatted(server.port()));
      rig.awaitStop();
      assertThatThrownBy(() -> rig.run(again)).hasMessageContaining("already exists");
      rig.run("DROP SOURCE shop");
      rig.upstream("SELECT pg_sleep(4)", drop);
      eventually().until(() -> other.slots().isEmpty());
    }
  }

  @Test
  void aRestoredCopyNeverUsesTheSlotOfItsOriginal(@TempDir Path dir) throws SQLException {
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    rig.run(rig.createSource("shop", ", slot = 'original'"));
    rig.follow("t");
    Path backup = dir.resolve("backup");
    Commands.run(
            cluster
                .launcher()
                .tidemark("backup", "--gateway=127.0.0.1:" + cluster.sqlPort(0), "--dir=" + backup))
        .checkedOutput();
    rig.upstream("UPDATE t SET id = 2");
    try (LocalCluster copy =
            LocalCluster.start(
                dir.resolve("copy"),
                LocalCluster.Options.SMALL.withNodes(1),
                Map.of(),
                "--restore=" + backup);
        Connection sql = copy.connect(0)) {
      assertThat(Rows.of(sql, "TABLE t")).containsExactly("1");
      eventually()
          .until(() -> Rows.of(sql, "SELECT state FROM tidemark.sources").contains("paused"));
      assertThatThrownBy(() -> PostgresRig.run(sql, "ALTER SOURCE shop RESUME"))
          .hasMessageContaining("snapshot = 'again'");
      PostgresRig.run(sql, "ALTER SOURCE shop RESUME WITH (snapshot = 'again')");
      assertThat(Rows.of(sql, "TABLE t")).containsExactly("2");
      assertThat(rig.slots()).hasSize(2);
      PostgresRig.run(sql, "DROP SOURCE shop CASCADE");
    }
    assertThat(rig.slots()).containsExactly("original");
    rig.upstream("UPDATE t SET id = 3");
    rig.assertSame("TABLE t");
  }
}
