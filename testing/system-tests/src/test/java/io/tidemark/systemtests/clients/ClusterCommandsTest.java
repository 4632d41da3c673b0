package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code bin/tidemark cluster} and {@code node}, as an operator uses them. */
class ClusterCommandsTest {
  @TempDir Path dir;

  @Test
  void upStartsWhateverIsMissingAndDownKeepsTheData() {
    try (LocalCluster cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL)) {
      List<LocalCluster.Member> first = cluster.status();
      assertThat(first).hasSize(3).allMatch(node -> node.pid().isPresent());
      assertThat(first.getFirst().roles()).containsExactly("coordinator", "worker", "gateway");
      PostgresTools.psql(
          cluster.sqlPort(0), "CREATE TABLE kept (n int); INSERT INTO kept VALUES (7)");

      cluster.kill(1);
      assertThat(cluster.status().get(1).pid()).isEmpty();
      cluster.restart();
      assertThat(cluster.status().get(0)).isEqualTo(first.get(0));
      assertThat(PostgresTools.psql(cluster.sqlPort(1), "SELECT n FROM kept")).isEqualTo("7");

      cluster.down();
      assertThat(cluster.status()).allMatch(node -> node.pid().isEmpty());
      assertThat(failureOf("cluster", "up", "--dir=" + dir, "--shards=5")).contains("--shards 16");
      cluster.restart();
      assertThat(PostgresTools.psql(cluster.sqlPort(2), "SELECT n FROM kept")).isEqualTo("7");
    }
  }

  @Test
  void anOperatorsJvmOptionsOverrideTheLaunchers() {
    ProcessBuilder call = Commands.tidemark("node", "--memory=1g", "--help");
    call.environment().put("TIDEMARK_JAVA_OPTS", "-XX:TypeProfileLevel=111 -XX:+PrintFlagsFinal");

    assertThat(Commands.run(call).checkedOutput()).containsPattern("TypeProfileLevel += 111 ");
  }

  @Test
  void aNodeWhoseFolderWasWipedCatchesUp() {
    try (LocalCluster cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL)) {
      PostgresTools.psql(
          cluster.sqlPort(0), "CREATE TABLE kept (n int); INSERT INTO kept VALUES (7)");
      cluster.kill(0);
      Commands.run("rm", "-r", cluster.members().getFirst().dataDir().toString()).checkedOutput();
      cluster.restart();
      assertThat(PostgresTools.psql(cluster.sqlPort(0), "SELECT n FROM kept")).isEqualTo("7");
    }
  }

  @Test
  void noNodeIsStoppedOrStartedBesideOneOfAnEarlierRelease() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL.withNodes(2))) {
      LocalCluster.Member last = cluster.members().getLast();
      // Up to 0.3.0, nodes were started without a word about their protocol.
      String[] arguments =
          Stream.of(
                  ProcessHandle.of(last.pid().orElseThrow())
                      .orElseThrow()
                      .info()
                      .arguments()
                      .orElseThrow())
              .dropWhile(word -> !word.equals("node"))
              .filter(word -> !word.startsWith("--protocol="))
              .toArray(String[]::new);
      cluster.kill(1);
      Process earlier =
          Commands.tidemark(arguments)
              .redirectErrorStream(true)
              .redirectOutput(last.logFile().toFile())
              .start();
      Files.writeString(dir.resolve("pids/" + last.name() + ".pid"), Long.toString(earlier.pid()));
      while (cluster.status().getLast().pid().isEmpty()) {
        assertThat(earlier.isAlive()).isTrue();
      }
      List<LocalCluster.Member> before = cluster.status();

      assertThat(failureOf("cluster", "restart", "--dir=" + dir))
          .contains("[node2]", "cluster down");
      assertThat(failureOf("cluster", "up", "--dir=" + dir, "--nodes=3")).contains("cluster down");
      assertThat(cluster.status()).isEqualTo(before);

      cluster.kill(0);
      assertThat(failureOf("cluster", "up", "--dir=" + dir)).contains("cluster down");
      assertThat(cluster.status().getFirst().pid()).isEmpty();
    }
  }

  @Test
  void oneNodeIsAClusterHoweverLongItsOptionsAre() {
    var options = new LocalCluster.Options(1, 0, "1g", 16, "", "-Dpadding=" + "x".repeat(5000));
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      assertThat(cluster.members().getFirst().pid()).isPresent();
      PostgresTools.psql(cluster.sqlPort(0), "CREATE TABLE t (n int); INSERT INTO t VALUES (1)");
      assertThat(PostgresTools.psql(cluster.sqlPort(0), "SELECT n FROM t")).isEqualTo("1");
    }
  }

  @Test
  void aTakenPortIsNamedAndNothingIsCreated() throws IOException {
    int port = FreePorts.range(30);
    try (var _ = new ServerSocket(port + 10, 1, InetAddress.getLoopbackAddress())) {
      assertThat(failureOf("cluster", "up", "--dir=" + dir, "--base-port=" + port))
          .contains("port " + (port + 10));
    }
    assertThat(failureOf("cluster", "status", "--dir=" + dir)).contains("holds no cluster");
  }

  @Test
  void noClusterIsCreatedOverData() throws IOException {
    Path data = Files.createDirectory(dir.resolve("node1"));
    Files.writeString(data.resolve("precious"), "rows");
    int port = FreePorts.range(30);
    assertThat(failureOf("cluster", "up", "--dir=" + dir, "--base-port=" + port))
        .contains("holds data");
    assertThat(
            failureOf(
                "node",
                "--create-cluster",
                "--name=a",
                "--cluster-id=c",
                "--data-dir=" + data,
                "--coordinators=a=" + port,
                "--listen=" + port,
                "--sql=" + (port + 1)))
        .contains("is not empty");
  }

  @Test
  void credentialsAreRefusedWhileNodesRunWithoutThem() {
    try (var _ =
        LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1))) {
      Commands.run(Commands.tidemark("credentials", "--dir=" + dir.resolve("keys")))
          .checkedOutput();

      assertThat(
              failureOf(
                  "cluster",
                  "up",
                  "--dir=" + dir.resolve("cluster"),
                  "--credentials=" + dir.resolve("keys")))
          .contains("cluster down");
    }
  }

  @Test
  void aBackupNeedsNoCommit() {
    try (LocalCluster cluster =
        LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(2))) {
      cluster.kill(1);

      Commands.Result backup =
          Commands.run(
              Commands.tidemark(
                  "backup", "--gateway=" + cluster.sqlPort(0), "--dir=" + dir.resolve("backup")));

      assertThat(backup.status()).as(backup.errors()).isZero();
    }
  }

  @Test
  void badOptionsAreExplained() {
    assertThat(failureOf("cluster", "up", "--dir=" + dir, "--memory=lots"))
        .contains("is not a size");
    assertThat(failureOf("cluster", "up", "--dir=" + dir, "--nodes=0")).contains("not a positive");
  }

  private static String failureOf(String... arguments) {
    Commands.Result result = Commands.run(Commands.tidemark(arguments));
    assertThat(result.status()).isNotZero();
    assertThat(result.errors()).doesNotContain("\tat ");
    return result.errors();
  }
}
