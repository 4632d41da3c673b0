package io.tidemark.server.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.server.demo.DemoPipelines;
import io.tidemark.server.local.LocalSql;
import io.tidemark.server.node.Node;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/**
 * Runs a tiny cluster in this process for a moment. The launcher has the JVM save the classes that
 * this loads, and later nodes map that file instead of loading them one by one.
 */
@Command(
    name = "prepare",
    description = "Makes this build's nodes start faster and share their classes' memory.")
final class PrepareCommand implements Callable<Integer> {
  private static final int NODES = 4;
  private static final int EVENTS_PER_SECOND = 2_000;
  private static final int ATTEMPTS = 20;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Override
  public Integer call() throws IOException, SQLException {
    Path dir = Files.createTempDirectory("tidemark-prepare-");
    List<Node> nodes = new ArrayList<>();
    try {
      int peerPort = freePort();
      int sqlPort = freePort();
      for (int i = 0; i < NODES; i++) {
        NodeCommand node = new NodeCommand();
        new CommandLine(node)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .parseArgs(
                "--name=n" + i,
                "--cluster-id=prepare",
                "--data-dir=" + dir.resolve("n" + i),
                "--coordinators=n0=127.0.0.1:" + peerPort,
                "--listen=" + (i == 0 ? peerPort : freePort()),
                "--sql=" + sqlPort,
                "--roles=" + (i == 0 ? "coordinator,gateway,worker" : "worker"),
                "--create-cluster=" + (i == 0),
                "--workers=" + NODES,
                "--grouped-from=" + NODES,
                "--shards=8",
                "--lanes=1",
                "--memory=256m");
        nodes.add(node.start());
      }
      exercise(sqlPort);
    } finally {
      nodes.forEach(Node::close);
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private static void exercise(int sqlPort) throws IOException, SQLException {
    try (Connection connection = connect(sqlPort);
        var statement = connection.createStatement()) {
      DemoPipelines.create(connection, EVENTS_PER_SECOND);
      for (int item = 0; item < 10; item++) {
        statement.execute("SELECT * FROM item_stock WHERE item_id = " + item);
      }
      statement.execute("SELECT sum(units) FROM seller_revenue");
      statement.execute("SELECT * FROM top_sellers ORDER BY revenue");
      statement.execute("SELECT * FROM tidemark.nodes");
    }
  }

  /** Each attempt waits a few seconds for the cluster to form. */
  private static Connection connect(int sqlPort) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try (Connection probe = LocalSql.connect(sqlPort, PATIENCE);
          var statement = probe.createStatement()) {
        statement.execute("SELECT current_epoch()");
        return LocalSql.connect(sqlPort, PATIENCE);
      } catch (SQLException e) {
        if (attempt == ATTEMPTS || !SqlState.CANNOT_CONNECT_NOW.code().equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
