package io.tidemark.systemtests.sql;

import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/** A cluster, and the PostgreSQL server that it is compared with. */
record Servers(LocalCluster cluster, PostgresServer postgres, boolean ownsCluster)
    implements AutoCloseable {
  static Servers start(Path dir) throws IOException {
    return new Servers(
        LocalCluster.start(dir, LocalCluster.Options.SMALL), PostgresServer.start(), true);
  }

  static Servers beside(LocalCluster shared) throws IOException {
    return new Servers(shared, PostgresServer.start(), false);
  }

  int nodes() {
    return cluster.members().size();
  }

  /** Runs a statement on a connection of its own, because nodes come and go. */
  Answer ask(int node, String sql) {
    try (Connection connection = cluster.connect(node)) {
      return Answer.of(connection, sql);
    } catch (SQLException e) {
      throw new IllegalStateException("node " + node + " takes no connection", e);
    }
  }

  @Override
  public void close() {
    try (postgres) {
      if (ownsCluster) {
        cluster.close();
      }
    }
  }
}
