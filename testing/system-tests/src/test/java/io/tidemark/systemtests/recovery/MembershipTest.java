package io.tidemark.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that change a cluster's nodes, on real processes. */
@Tag("full-compiler")
class MembershipTest {
  @TempDir Path dir;

  @Test
  void aClusterGrowsRestartsAndLosesItsFirstNodeWhileAClientWrites() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL.withNodes(1))) {
      try (Connection connection = cluster.connect(0);
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)");
      }
      cluster.resize(3);
      assertThat(failureOf(cluster, "drain", "node9")).contains("no node \"node9\"");
      assertThat(failureOf(cluster, "remove", "node1")).contains("a coordinator");
      AtomicBoolean done = new AtomicBoolean();
      CompletableFuture<Integer> increments =
          CompletableFuture.supplyAsync(() -> increment(cluster, done), Thread::startVirtualThread);

      cluster.restartInTurn();
      assertThat(failureOf(cluster, "drain", "node1")).contains("start another first");
      cluster.resize(5);
      nodes(cluster, "replace", "node1", "node4").checkedOutput();
      cluster.resize(4);

      done.set(true);
      assertThat(increments.get()).isPositive();
      assertThat(query(cluster, 3, "SELECT n FROM counter"))
          .containsExactly(increments.get().toString());
      assertThat(
              query(
                  cluster,
                  3,
                  "SELECT name, roles, copies_in_sync FROM tidemark.nodes ORDER BY name"))
          .containsExactly(
              "node2|coordinator,worker,gateway|16",
              "node3|coordinator,worker,gateway|16",
              "node4|coordinator,worker,gateway|16");

      cluster.down();
      // It was started with the first node as its only coordinator.
      Commands.run("rm", "-r", cluster.members().get(1).dataDir().toString()).checkedOutput();
      cluster.restart();
      assertThat(query(cluster, 1, "SELECT n FROM counter"))
          .containsExactly(increments.get().toString());
    }
  }

  @Test
  void aGrowthThatWasInterruptedIsFinishedByTheNextCommand() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL.withNodes(1))) {
      // This is all that the command has done while it waits for the new nodes.
      Path description = dir.resolve("cluster.json");
      Files.writeString(
          description, Files.readString(description).replace("\"nodes\" : 1", "\"nodes\" : 3"));

      cluster.resize(3);

      assertThat(
              query(cluster, 0, "SELECT name FROM tidemark.nodes WHERE roles LIKE 'coordinator%'"))
          .hasSize(3);
      // From now on it writes nothing, and so works on a full disk.
      FileTime written = Files.getLastModifiedTime(description);
      cluster.resize(3);
      assertThat(Files.getLastModifiedTime(description)).isEqualTo(written);
    }
  }

  @Test
  void hostsThatRunTheSameCommandFormOneCluster() throws Exception {
    int port = FreePorts.range(20);
    List<String> hosts = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
    try {
      hosts.stream()
          .map(host ->
              CompletableFuture.supplyAsync(
                  () ->
                      Commands.run(
                          Commands.tidemark(
                              "cluster",
                              "up",
                              "--dir=" + dir.resolve(host),
                              "--host=" + host,
                              "--hosts=127.0.0.1/a,127.0.0.2/b,127.0.0.3/b",
                              "--cluster-id=shop",
                              "--create",
                              "--base-port=" + port,
                              "--memory=1g",
                              "--shards=16")),
                  Thread::startVirtualThread))
          .toList()
          .forEach(started -> started.join().checkedOutput());

      assertThat(
              Commands.run(Commands.tidemark("nodes", "list", "--gateway=127.0.0.2:" + port))
                  .checkedOutput())
          .contains("127.0.0.1-1", "127.0.0.2-1", "127.0.0.3-1");
    } finally {
      hosts.forEach(
          host -> Commands.run(Commands.tidemark("cluster", "down", "--dir=" + dir.resolve(host))));
    }
  }

  /** Goes on to the next gateway when it is told to, and takes any other error for a failure. */
  private static int increment(LocalCluster cluster, AtomicBoolean done) {
    int confirmed = 0;
    long epoch = 0;
    for (int node = 0; !done.get(); node = (node + 1) % 3) {
      try (Connection connection = cluster.connect(node);
          Statement statement = connection.createStatement()) {
        while (!done.get()) {
          confirmed += statement.executeUpdate("UPDATE counter SET n = n + 1");
          try (ResultSet row = statement.executeQuery("SELECT n, current_epoch() FROM counter")) {
            row.next();
            assertThat(row.getInt(1)).isEqualTo(confirmed);
            assertThat(row.getLong(2)).isGreaterThan(epoch);
            epoch = row.getLong(2);
          }
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("%s", e).isIn("57P01", "08001", "08006");
      }
    }
    return confirmed;
  }

  private static Commands.Result nodes(LocalCluster cluster, String... arguments) {
    ProcessBuilder call = Commands.tidemark("nodes");
    call.command().addAll(List.of(arguments));
    call.command().add("--gateway=" + cluster.sqlPort(1));
    return Commands.run(call);
  }

  private static String failureOf(LocalCluster cluster, String... arguments) {
    Commands.Result result = nodes(cluster, arguments);
    assertThat(result.status()).isNotZero();
    return result.errors();
  }

  private static List<String> query(LocalCluster cluster, int node, String sql)
      throws SQLException {
    try (Connection connection = cluster.connect(node)) {
      return Rows.of(connection, sql);
    }
  }
}
