package io.tidemark.bench.failover;

import io.tidemark.bench.load.Folders;
import io.tidemark.testkit.LocalCluster;
import java.time.Duration;

/** What the benchmark can do to a node that it started itself. */
public enum Fault {
  KILL,
  TERM,
  PAUSE,

  /** A kill that takes the disk with it. */
  WIPE,

  /** A kill of all nodes at once. */
  KILL_ALL;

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
    }
  }
}
