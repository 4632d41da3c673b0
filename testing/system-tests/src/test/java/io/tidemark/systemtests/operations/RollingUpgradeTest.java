package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.Launcher;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.types.ClusterVersion;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Moves a cluster between this build and the one that plays the next release. */
@Timeout(480)
@Tag("full-compiler")
class RollingUpgradeTest {
  private static final String FINALIZE = "ALTER CLUSTER FINALIZE UPGRADE";

  private int rows;

  @Test
  void theWayBackIsOpenUntilTheUpgradeIsFinalized(@TempDir Path dir) throws Exception {
    Launcher next = new Launcher(dir.resolve("next"), false);
    Commands.run(Commands.home() + "/testing/next-release/build", dir + "/next").checkedOutput();
    try (LocalCluster cluster =
        LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL)) {
      ask(cluster, "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t");

      replace(cluster, 2, next);
      assertThat(upgraded(cluster)).isEqualTo("1");
      assertThatThrownBy(() -> ask(cluster, FINALIZE))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55000"));

      cluster.restartInTurn();
      assertThat(ask(cluster, "SELECT min(weight) FROM tidemark.progress")).isEqualTo("100");
      assertThat(upgraded(cluster)).isEqualTo("3");
      write(cluster);

      replace(cluster, 1, Launcher.THIS_BUILD);
      assertThat(upgraded(cluster)).isEqualTo("2");
      replace(cluster, 1, next);
      ask(cluster, FINALIZE);
      assertThat(
              ask(cluster, "SELECT value FROM tidemark.decisions WHERE name = 'cluster_version'"))
          .isEqualTo(Integer.toString(ClusterVersion.NEWEST + 1));
      write(cluster);

      List<LocalCluster.Member> running = cluster.status();
      cluster.use(Launcher.THIS_BUILD);
      assertThatThrownBy(cluster::restartInTurn)
          .hasMessageContainingAll("no node was stopped", "use a later release");
      assertThat(cluster.status()).isEqualTo(running);

      cluster.stop(2);
      assertThatThrownBy(cluster::restart).hasMessageContaining("exited with status");
      assertThat(cluster.members().get(2).logFile()).content().contains("use a later release");
      cluster.use(next);
      cluster.restart();
      write(cluster);
    }
  }

  private void replace(LocalCluster cluster, int node, Launcher build) throws Exception {
    cluster.stop(node);
    cluster.use(build);
    cluster.restart();
    write(cluster);
  }

  /** Adds a row through each node, once all are up, and checks the view there. */
  private void write(LocalCluster cluster) throws Exception {
    for (int node = 0; node < cluster.members().size(); node++) {
      try (Connection sql = cluster.connect(node)) {
        await(sql, "SELECT count(release) FROM tidemark.nodes WHERE state = 'up'", "3");
        run(sql, "INSERT INTO t VALUES (1)");
        assertThat(run(sql, "TABLE v")).isEqualTo(Integer.toString(++rows));
      }
    }
  }

  private static String upgraded(LocalCluster cluster) throws SQLException {
    return ask(cluster, "SELECT count(*) FROM tidemark.nodes WHERE release LIKE '%+next'");
  }

  private static String ask(LocalCluster cluster, String statement) throws SQLException {
    try (Connection sql = cluster.connect(0)) {
      return run(sql, statement);
    }
  }
}
