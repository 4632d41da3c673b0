package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Serving nodes as real processes, started by {@code cluster up}. */
class ServingClusterTest {
  private static final String TOTAL = "SELECT sum(n) FROM totals";

  @TempDir Path dir;

  @Test
  void aServingNodeKeepsThePromisesAsItFailsAndItsClusterGrows() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(
                dir,
                LocalCluster.Options.SMALL.withNodes(1),
                Map.of(),
                "--no-warm-up",
                "--serving=1");
        Connection gateway = cluster.connect(0)) {
      LocalCluster.Member node = cluster.members().getLast();
      assertThat(node.roles()).containsExactly("serving");
      assertThat(cluster.output()).contains("queries to 127.0.0.1:" + node.sqlPort());
      String pin = writeAndHoldThroughAPause(cluster, gateway);

      cluster.kill(1);
      Files.move(node.dataDir(), dir.resolve("lost"));
      run(gateway, "INSERT INTO sales VALUES (3, 100)");
      cluster.restart();
      try (Connection served = cluster.connect(1)) {
        assertThat(run(served, TOTAL)).isEqualTo("230");
        run(served, "SET read_epoch = " + pin);
        assertThat(run(served, TOTAL)).isEqualTo("5");
      }

      cluster.resize(2);
      assertThat(cluster.members())
          .extracting(LocalCluster.Member::name)
          .containsExactly("node1", "node2", "serving1");
      assertThat(cluster.sqlPort(2)).isEqualTo(node.sqlPort());
      assertThat(
              run(
                  gateway,
                  "SELECT roles || copies_in_sync FROM tidemark.nodes WHERE name = 'serving1'"))
          .isEqualTo("serving0");
      cluster.resizeServing(0, "");
      assertThat(cluster.members()).hasSize(2);
      assertThat(run(gateway, "SELECT count(*) FROM tidemark.nodes")).isEqualTo("2");
    }
  }

  private static String writeAndHoldThroughAPause(LocalCluster cluster, Connection gateway)
      throws Exception {
    try (Connection served = cluster.connect(1)) {
      run(served, "CREATE TABLE sales (item BIGINT, n BIGINT)");
      run(
          served,
          "CREATE MATERIALIZED VIEW totals AS SELECT item, sum(n) AS n FROM sales GROUP BY item");
      run(served, "INSERT INTO sales VALUES (1, 2), (2, 3)");
      String pin = run(served, "SELECT pin_epoch()");
      run(gateway, "INSERT INTO sales VALUES (1, 10)");
      run(served, "BEGIN");
      assertThat(run(served, "SELECT n FROM totals WHERE item = 1")).isEqualTo("12");

      cluster.pause(1);
      run(
          gateway,
          "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT item, sum(2 * n) AS n FROM sales GROUP BY item");
      Sql.await(gateway, "SELECT state FROM tidemark.nodes WHERE name = 'serving1'", "down");
      cluster.resume(1);
      Sql.await(gateway, "SELECT state FROM tidemark.nodes WHERE name = 'serving1'", "up");

      assertThat(run(served, TOTAL)).isEqualTo("15");
      return pin;
    }
  }
}
