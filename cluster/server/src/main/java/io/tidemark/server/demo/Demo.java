package io.tidemark.server.demo;

import io.tidemark.server.CommandFailure;
import io.tidemark.server.local.ClusterDescription;
import io.tidemark.server.local.ClusterFolder;
import io.tidemark.server.local.LocalSql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Stream;

/** A throw-away cluster that runs the Marrowgate example on generated events. */
public final class Demo {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REFRESH = Duration.ofSeconds(1);

  private final ClusterDescription cluster;
  private final int eventsPerSecond;
  private final Path dir;
  private final ClusterFolder folder;

  public Demo(ClusterDescription cluster, int eventsPerSecond) throws IOException {
    this.cluster = cluster;
    this.eventsPerSecond = eventsPerSecond;
    dir = Files.createTempDirectory("tidemark-demo-");
    folder = new ClusterFolder(dir);
  }

  /** Shows figures for this long. The cluster and its data go when the process ends. */
  public void run(Duration duration) throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::cleanUp, "clean-up"));
    System.out.printf("Starting %d nodes in %s%n", cluster.nodes(), dir);
    folder.create(cluster);
    folder.startMissingNodes(START_TIMEOUT);
    System.out.println("Creating Marrowgate's sources and views");
    try (Connection connection = LocalSql.connect(cluster.basePort(), START_TIMEOUT)) {
      DemoPipelines.create(connection, eventsPerSecond);
    } catch (SQLException e) {
      throw new CommandFailure("cannot create the pipelines: " + e.getMessage());
    }
    DemoFigures dashboard =
        new DemoFigures(
            cluster, folder.status().stream().filter(node -> node.sqlPort() != null).toList());
    long start = System.nanoTime();
    while (System.nanoTime() - start < duration.toNanos()) {
      Thread.sleep(REFRESH);
      dashboard.show();
    }
  }

  private void cleanUp() {
    try {
      if (folder.holdsCluster()) {
        folder.stopNodes();
      }
      try (Stream<Path> files = Files.walk(dir)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
      System.out.println("\nStopped the nodes and removed their data.");
    } catch (IOException | InterruptedException e) {
      System.err.println("tidemark: cannot clean up " + dir + ": " + e);
    }
  }
}
