package io.tidemark.bench.failover;

import io.tidemark.bench.load.Folders;
import io.tidemark.bench.load.Scripts;
import io.tidemark.testkit.LocalCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.IntStream;

/** What the benchmark can do to a node that it started itself. */
public enum Fault {
  KILL,
  TERM,
  PAUSE,

  /** A kill that takes the disk with it. */
  WIPE,

  /** A kill of all nodes at once. */
  KILL_ALL,

  /** A pause of all nodes at once, which is an outage that no leader watches. */
  PAUSE_ALL,

  /** A pause of all sources, one after the other. It hits no node. */
  PAUSE_SOURCES;

  /** Takes the node away, and brings it back after the time. */
  public void inflict(LocalCluster cluster, int node, Duration away) throws InterruptedException {
    begin(cluster, node);
    try {
      Thread.sleep(away);
    } finally {
      heal(cluster, node);
    }
  }

  void begin(LocalCluster cluster, int node) {
    switch (this) {
      case KILL -> cluster.kill(node);
      case KILL_ALL -> cluster.killAll();
      case PAUSE_ALL -> IntStream.range(0, cluster.members().size()).forEach(cluster::pause);
      case PAUSE_SOURCES -> alterSources(cluster, "PAUSE");
      case TERM -> cluster.stop(node);
      case PAUSE -> cluster.pause(node);
      case WIPE -> {
        cluster.kill(node);
        Folders.delete(cluster.members().get(node).dataDir(), _ -> true);
      }
    }
  }

  void heal(LocalCluster cluster, int node) {
    switch (this) {
      case KILL, TERM, WIPE, KILL_ALL -> cluster.restart();
      case PAUSE -> cluster.resume(node);
      case PAUSE_ALL -> IntStream.range(0, cluster.members().size()).forEach(cluster::resume);
      case PAUSE_SOURCES -> alterSources(cluster, "RESUME");
    }
  }

  private static void alterSources(LocalCluster cluster, String action) {
    try (Connection connection = cluster.connect(0)) {
      Scripts.alterSources(connection, action);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot " + action + " the sources", e);
    }
  }
}
