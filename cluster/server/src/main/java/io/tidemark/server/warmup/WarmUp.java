package io.tidemark.server.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.tidemark.gateway.wire.GatewayMetrics;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.server.node.NodeConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/**
 * Runs a scratch cluster under load until the compiler has little left to do. A node that meets its
 * full load with cold code falls behind for most of a minute.
 */
public final class WarmUp {
  private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String FOLDER = "warm-up";
  private static final Duration LONGEST = Duration.ofSeconds(20);
  private static final Duration ROUND = Duration.ofSeconds(1);
  private static final Duration CLIENT_PAUSE = Duration.ofMillis(5);
  private static final int QUIET_COMPILER_MILLIS = 200;
  private static final int EVENTS_PER_SECOND = 40_000;
  private static final int CLIENTS = 12;
  private static final int CONNECTIONS_PER_CLIENT = 18;
  private static final int WORKERS = ShardPlacement.REPLICAS;
  private static final int SHARDS = 48;

  /** Smaller nodes are for trials and tests, which gain more from starting at once. */
  private static final long LEAST_MEMORY_BYTES = 2L << 30;

  /** A cluster of so many is no trial, even if each has one lane. */
  private static final int MANY_WORKERS = 8;

  private final ScratchCluster cluster;
  private volatile boolean isOver;

  private WarmUp(ScratchCluster cluster) {
    this.cluster = cluster;
  }

  /** Deletes what a process that was killed during its warm-up left in the node's folder. */
  public static void cleanUp(NodeConfig node) throws IOException {
    ScratchCluster.delete(folderOf(node));
  }

  /**
   * Warms this process up for the node, if that is large enough, and returns whether it did. A
   * failure is only logged.
   */
  public static boolean run(NodeConfig node) {
    if (!suits(node)) {
      return false;
    }
    // The compiler has as much to do on one CPU as on several.
    Duration longest = LONGEST.multipliedBy(node.lanes() < 2 ? 2 : 1);
    LOG.info("Warming up for at most {} s", longest.toSeconds());
    // What the scratch nodes log would pass for this node's.
    List<Logger> loggers =
        List.of(
            (Logger) LoggerFactory.getLogger("io.tidemark"),
            (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME));
    List<Level> levels = loggers.stream().map(Logger::getEffectiveLevel).toList();
    loggers.forEach(logger -> logger.setLevel(Level.OFF));
    Exception failure = null;
    long startNanos = System.nanoTime();
    try (ScratchCluster cluster = new ScratchCluster(folderOf(node), shapeFor(node), longest)) {
      new WarmUp(cluster).exercise();
    } catch (IOException
        | GeneralSecurityException
        | SQLException
        | InterruptedException
        | RuntimeException e) {
      failure = e;
    }
    for (int i = 0; i < loggers.size(); i++) {
      loggers.get(i).setLevel(levels.get(i));
    }
    if (failure == null) {
      LOG.info("Warmed up in {} ms", Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    } else if (failure instanceof SQLException) {
      // On busy CPUs the scratch cluster does not answer in time.
      LOG.info(
          "The warm-up was cut short, so this node may be slow at first: {}", failure.getMessage());
    } else {
      LOG.warn("The warm-up ended early, so this node may be slow at first", failure);
    }
    GatewayMetrics.reset();
    // The scratch stores' memory goes back to the system when they are collected.
    System.gc();
    return failure == null;
  }

  public static boolean suits(NodeConfig node) {
    return node.memoryBytes() >= LEAST_MEMORY_BYTES
        && (node.lanes() >= 2 || node.workers() >= MANY_WORKERS);
  }

  /** Only the code that the node will run is worth compiling. */
  private static ScratchCluster.Shape shapeFor(NodeConfig node) {
    boolean readsRemotely =
        node.roles().contains(Role.GATEWAY)
            && (node.workers() > WORKERS || !node.roles().contains(Role.WORKER));
    return new ScratchCluster.Shape(
        WORKERS,
        node.roles().contains(Role.COORDINATOR) ? WORKERS : 1,
        readsRemotely ? 1 : 0,
        SHARDS,
        WorkerGroups.GROUPED_FROM,
        node.credentials() != null);
  }

  private static Path folderOf(NodeConfig node) {
    return node.dataDir().resolve(FOLDER);
  }

  private void exercise()
      throws IOException, GeneralSecurityException, SQLException, InterruptedException {
    cluster.start(EVENTS_PER_SECOND);
    try (ExecutorService clients = Executors.newFixedThreadPool(CLIENTS);
        Connection connection = cluster.connect(0)) {
      try {
        // Queries go ahead of lanes, which would never get through their cold first epochs.
        Duration secondHalf = cluster.timeLeft().dividedBy(2);
        int started = 0;
        for (long compiled = 0; !isOver; ) {
          while (started < (cluster.timeLeft().compareTo(secondHalf) > 0 ? 1 : CLIENTS)) {
            int number = started++;
            clients.execute(() -> query(number));
          }
          new SampleQueries(connection).runLarge();
          Thread.sleep(ROUND);
          long before = compiled;
          compiled = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
          isOver =
              (started == CLIENTS && compiled - before < QUIET_COMPILER_MILLIS)
                  || cluster.timeLeft().compareTo(ROUND) < 0;
        }
      } finally {
        isOver = true;
      }
    }
  }

  /** Keeps many connections and replaces them in turn, as the pools of a real load do. */
  private void query(int number) {
    Deque<Connection> open = new ArrayDeque<>();
    while (!isOver) {
      try {
        open.addLast(cluster.connect(number));
        SampleQueries queries = new SampleQueries(open.getLast());
        for (int i = 0; i < (open.size() > CONNECTIONS_PER_CLIENT ? 10 : 2) && !isOver; i++) {
          queries.runSmall();
          Thread.sleep(CLIENT_PAUSE);
        }
        if (open.size() > CONNECTIONS_PER_CLIENT) {
          open.removeFirst().close();
        }
      } catch (SQLException _) {
        // A cold cluster may refuse a query, and the next connection tries again.
      } catch (InterruptedException _) {
        break;
      }
    }
    for (Connection connection : open) {
      try {
        connection.close();
      } catch (SQLException _) {
        // Its gateway is about to be thrown away.
      }
    }
  }
}
