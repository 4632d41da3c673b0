package io.tidemark.bench.overload;

import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.testkit.LocalCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * What a trouble acts on.
 *
 * @param cluster empty if the run did not start it
 * @param queries hears of the trouble's own queries
 * @param timeline gives the seconds so far
 */
public record Stage(
    Scenario.Job job,
    Optional<LocalCluster> cluster,
    QueryLoad.Listener queries,
    Supplier<Timeline> timeline) {
  private static final Duration AWAY = Duration.ofSeconds(10);

  public static void announce(String what) {
    System.out.println(Instant.now() + "  " + what);
  }

  public static void sleepUntil(long millis) throws InterruptedException {
    long remaining = millis - System.currentTimeMillis();
    if (remaining > 0) {
      Thread.sleep(remaining);
    }
  }

  /** Returns the process that faults are done to: the last, as the first serves the checks. */
  OptionalLong victim() {
    return cluster.map(local -> local.members().getLast().pid()).orElse(OptionalLong.empty());
  }

  /** Returns the number of the local node that leads, or of one that does not. */
  int nodeThatLeads(boolean leading) throws SQLException {
    if (cluster.isEmpty()) {
      return 0;
    }
    try (Connection connection = cluster.get().connect(0)) {
      String name =
          Scripts.value(
              connection, "SELECT max(name) FROM tidemark.nodes WHERE is_leader = " + leading);
      return cluster.get().members().stream().map(LocalCluster.Member::name).toList().indexOf(name);
    }
  }

  /** Kills the last node and starts it again a little later, or asks the operator to. */
  void killAndRestart() throws InterruptedException {
    killAndRestart(cluster.map(local -> local.members().size() - 1).orElse(0), "a worker");
  }

  /** Does the same to the node with this number. */
  void killAndRestart(int node, String role) throws InterruptedException {
    announce((cluster.isPresent() ? "Killing %s" : "Kill %s now").formatted(role));
    if (cluster.isPresent()) {
      cluster.get().kill(node);
      Thread.sleep(AWAY);
      cluster.get().restart();
    }
  }
}
