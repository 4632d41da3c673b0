package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Views that go by event time, under all of the {@link Nemesis}'s faults. Meanwhile views are built
 * and replaced and epochs are pinned, in a cluster that was restored from a backup.
 */
@Tag("slow")
class EventTimeUnderFaultsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final Bank bank = new Bank();
  private final Shop shop = new Shop(bank.logs);
  private final Map<Long, Map<String, List<String>>> pins = new TreeMap<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private int definitions;

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEpochHasTheSameEventsLate(long seed) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 4, bank.logs);
    eventually(Session::latest);
    Shop.schema().forEach(sql -> eventually(session -> session.define(sql)));
    work(10);
    restore();
    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    nemesis.keepWorkMoving();
    work(3);
    nemesis.start();
    work(40);
    nemesis.heal();
    leaveOneClockSlow();
    simulation.runFor(Duration.ofSeconds(25));
    work(10);
    // All partitions fall idle, which takes the watermarks to their greatest.
    simulation.runFor(Duration.ofSeconds(20));
    shop.check(
        eventually(session -> session.latest().thenCompose(epoch -> read(session, epoch))), true);
    assertThat(pins)
        .isNotEmpty()
        .allSatisfy((epoch, rows) ->
            assertThat(
                    eventually(session ->
                            session.cluster().pinned(epoch).thenCompose(at -> read(session, at)))
                        .entrySet())
                .isEqualTo(rows.entrySet()));
  }

  /** Two slow clocks may be the cluster's time, and then all events are from its future. */
  private void leaveOneClockSlow() {
    simulation.nodes().stream()
        .filter(node -> lagOf(node).toSeconds() > 0)
        .skip(1)
        .forEach(node -> node.jumpWallClock(lagOf(node)));
  }

  private Duration lagOf(SimulatedNode node) {
    return simulation
        .now()
        .plusSeconds(Shop.START)
        .minusMillis(node.platform().clock().wallMillis());
  }

  private void work(int seconds) {
    List<Map<String, List<String>>> answers = new ArrayList<>();
    for (int tick = 0; tick < 10 * seconds; tick++) {
      shop.produce(simulation.random(), simulation.now());
      Session session = cluster.anySession();
      boolean pinning = tick % 100 == 10;
      if (session != null && tick % 5 == 0) {
        var _ =
            session
                .latest()
                .thenCompose(epoch ->
                    read(session, epoch)
                        .thenCompose(rows -> {
                          answers.add(rows);
                          return pinning
                              ? session.pin(epoch).thenRun(() -> pins.put(epoch.epoch(), rows))
                              : CompletableFuture.completedFuture(null);
                        }));
      }
      if (session != null && tick % 15 == 0) {
        var _ = session.define(Shop.change(definitions++));
      }
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(answers).isNotEmpty().allSatisfy(rows -> shop.check(rows, false));
  }

  private static CompletableFuture<Map<String, List<String>>> read(
      Session session, Snapshot epoch) {
    Map<String, List<String>> rows = new TreeMap<>();
    return CompletableFuture.allOf(
            Shop.queries(epoch.catalog()).entrySet().stream()
                .map(query ->
                    session
                        .query(query.getValue(), epoch)
                        .thenAccept(found -> rows.put(query.getKey(), found)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> rows);
  }

  private void restore() {
    Snapshot epoch =
        eventually(
            session -> session.latest().thenCompose(at -> session.pin(at).thenApply(_ -> at)));
    RestoreTest.restoreWithRows(simulation, epoch);
    pins.clear();
    shop.forgetVerdicts();
  }

  private <T> T eventually(Function<Session, CompletableFuture<T>> operation) {
    Duration deadline = simulation.now().plus(PATIENCE);
    while (true) {
      simulation.await("all nodes", PATIENCE, cluster::allRun);
      CompletableFuture<T> result = operation.apply(cluster.anySession());
      simulation.await("an answer", PATIENCE, result::isDone);
      if (!result.isCompletedExceptionally() || simulation.now().compareTo(deadline) > 0) {
        return result.join();
      }
      simulation.runFor(Duration.ofMillis(500));
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("eventTimeSeeds", 3));
  }
}
