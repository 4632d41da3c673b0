package io.tidemark.systemtests.sources;

import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** Gives a class of tests one PostgreSQL server, and each test a fresh database there. */
abstract class PostgresFixture {
  static PostgresServer server;
  PostgresRig rig;

  @BeforeAll
  static void start() throws IOException {
    server = PostgresServer.start(PostgresRig.SETTINGS);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void prepare(LocalCluster cluster) throws SQLException {
    rig = new PostgresRig(server, cluster);
  }

  @AfterEach
  void clear() throws SQLException {
    rig.close();
  }
}
