package io.tidemark.bench.failover;

import io.tidemark.testkit.LocalCluster;
import java.time.Duration;

/** What the benchmark can do to a node that it started itself. */
enum Fault {
  KILL,
  TERM,
  PAUSE;

  /** Takes the node away, and brings it back after the time. */
  void inflict(LocalCluster cluster, int node, Duration away) throws InterruptedException {
    switch (this) {
      case KILL -> cluster.kill(node);
      case TERM -> cluster.stop(node);
      case PAUSE -> cluster.pause(node);
    }
    try {
      Thread.sleep(away);
    } finally {
      switch (this) {
        case KILL, TERM -> cluster.restart();
        case PAUSE -> cluster.resume(node);
      }
    }
  }
}
