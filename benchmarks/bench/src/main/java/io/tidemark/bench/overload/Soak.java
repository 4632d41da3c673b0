package io.tidemark.bench.overload;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.failover.Fault;
import io.tidemark.testkit.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;

/**
 * Fails a random node in a random way about once a minute. The first node is only ever paused, so
 * that no restart hides what it leaks.
 */
final class Soak implements Trouble {
  static final Duration SHORTEST = Duration.ofMinutes(4);

  private static final List<Fault> FAULTS =
      List.of(Fault.KILL, Fault.TERM, Fault.PAUSE, Fault.WIPE);
  private static final int LONGEST_AWAY_SECONDS = 25;
  private static final Duration CALM = Duration.ofSeconds(45);
  private static final Duration CALM_END = Duration.ofSeconds(100);
  private static final Duration RECOVERY = Duration.ofSeconds(30);
  private static final int LEVEL_PERCENT = 110;

  private final Duration length;
  private final long seed;
  private final List<Long> healedMillis = new CopyOnWriteArrayList<>();

  Soak(Duration length, long seed) {
    this.seed = seed;
    this.length = length;
  }

  @Override
  public void inflict(Stage stage) throws InterruptedException {
    LocalCluster cluster = stage.cluster().orElseThrow();
    Random random = new Random(seed);
    long endMillis = System.currentTimeMillis() + length.minus(CALM_END).toMillis();
    while (System.currentTimeMillis() < endMillis) {
      int node = random.nextInt(cluster.members().size());
      Fault fault = node == 0 ? Fault.PAUSE : FAULTS.get(random.nextInt(FAULTS.size()));
      int seconds = random.nextInt(1, LONGEST_AWAY_SECONDS + 1);
      Stage.announce(
          "%s %s for %d s".formatted(fault, cluster.members().get(node).name(), seconds));
      fault.inflict(cluster, node, Duration.ofSeconds(seconds));
      healedMillis.add(System.currentTimeMillis());
      Thread.sleep(CALM);
    }
  }

  List<Target> judge(Timeline timeline, long startMillis) {
    long thirdMillis = length.toMillis() / 3;
    Timeline middle = timeline.between(startMillis + thirdMillis, startMillis + 2 * thirdMillis);
    Timeline last = timeline.after(startMillis + 2 * thirdMillis);
    long slowRecoveries =
        healedMillis.stream()
            .map(healed -> timeline.between(healed + RECOVERY.toMillis(), healed + CALM.toMillis()))
            .filter(calm -> !calm.staysFresh().met())
            .count();
    return List.of(
        Target.atMost(
            "of %d faults, stale 30 s after their end".formatted(healedMillis.size()),
            (double) slowRecoveries,
            0,
            "faults"),
        isLevel("memory", middle, last, Point::memoryBytes),
        isLevel("open files", middle, last, Point::openFiles),
        isLevel(
            "disk for each live byte",
            middle,
            last,
            p -> 1000 * p.stored().diskBytes() / Math.max(1, p.stored().liveBytes())));
  }

  private static Target isLevel(
      String what, Timeline middle, Timeline last, ToLongFunction<Point> figure) {
    return Target.atMost(
        what + " in the last third, against the middle third",
        100 * last.mean(figure) / middle.mean(figure),
        LEVEL_PERCENT,
        "%");
  }
}
