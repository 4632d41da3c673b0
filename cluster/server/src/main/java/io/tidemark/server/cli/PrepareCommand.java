package io.tidemark.server.cli;

import io.tidemark.server.warmup.SampleQueries;
import io.tidemark.server.warmup.ScratchCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs a tiny cluster in this process for a moment. The launcher has the JVM save the classes that
 * this loads, and later nodes map that file instead of loading them one by one.
 */
@Command(
    name = "prepare",
    description = "Makes this build's nodes start faster and share their classes' memory.")
final class PrepareCommand implements Callable<Integer> {
  /**
   * It has groups and plain workers, as large clusters do. It asks for a password, since it may run
   * beside a node on a machine with other users.
   */
  private static final ScratchCluster.Shape SHAPE = new ScratchCluster.Shape(4, 1, 0, 8, 4, true);

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int EVENTS_PER_SECOND = 2_000;

  @SuppressWarnings("UnusedVariable") // The launcher reads it.
  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = MemorySize.class,
      description = "The nodes' budget. From 4g on they need a cache of their own. Default: less.")
  private long memoryBytes;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, SQLException {
    Path folder = Files.createTempDirectory("tidemark-prepare-");
    try (var cluster = new ScratchCluster(folder, SHAPE, PATIENCE)) {
      cluster.start(EVENTS_PER_SECOND);
      try (Connection connection = cluster.connect(0);
          var statement = connection.createStatement()) {
        SampleQueries queries = new SampleQueries(connection);
        queries.runSmall();
        queries.runLarge();
        statement.execute("SELECT * FROM tidemark.nodes");
      }
    }
    return 0;
  }
}
