package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a node of 1 GiB with an empty table, and checks that the node lives. */
abstract class OneSmallNodeTest {
  LocalCluster cluster;
  private Connection connection;
  Statement sql;

  @BeforeEach
  void start(@TempDir Path dir) throws SQLException {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL.withNodes(1));
    connection = cluster.connect(0);
    sql = connection.createStatement();
    sql.execute("CREATE TABLE t (id int PRIMARY KEY, v int, s text)");
  }

  @AfterEach
  void stop() throws SQLException {
    try (LocalCluster stopping = cluster) {
      connection.close();
      assertThat(stopping.deaths()).isEmpty();
    }
  }
}
