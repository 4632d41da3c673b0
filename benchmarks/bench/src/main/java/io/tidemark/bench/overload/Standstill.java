package io.tidemark.bench.overload;

import io.tidemark.bench.check.Target;
import io.tidemark.testkit.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Takes all nodes away for ten seconds, while the events and the queries keep coming. */
final class Standstill implements Trouble {
  static final Duration LENGTH = Duration.ofSeconds(10);

  /** Clients need this long to notice that the nodes are back, and to connect. */
  private static final long RECONNECT_MILLIS = 2000;

  private final boolean kills;
  private volatile long backMillis = Long.MAX_VALUE - RECONNECT_MILLIS;
  private long normalRate;

  /** Takes whether the nodes are killed and started again, and not only paused. */
  Standstill(boolean kills) {
    this.kills = kills;
  }

  @Override
  public void prepare(Stage stage) {
    normalRate = stage.job().queriesPerSecond();
  }

  @Override
  public void inflict(Stage stage) throws InterruptedException {
    LocalCluster cluster = stage.cluster().orElseThrow();
    int nodes = cluster.members().size();
    Stage.announce(kills ? "Killing all nodes" : "Pausing all nodes");
    if (kills) {
      cluster.killAll();
      Thread.sleep(LENGTH);
      cluster.restart();
    } else {
      IntStream.range(0, nodes).forEach(cluster::pause);
      try {
        Thread.sleep(LENGTH);
      } finally {
        IntStream.range(0, nodes).forEach(cluster::resume);
      }
    }
    backMillis = System.currentTimeMillis();
    Stage.announce("All nodes are back");
  }

  List<Target> judge(Timeline timeline) {
    return List.of(
        timeline.isFreshAgain(backMillis),
        timeline.refusalsEnd(backMillis),
        timeline.after(backMillis + RECONNECT_MILLIS).answersThroughout(normalRate));
  }
}
