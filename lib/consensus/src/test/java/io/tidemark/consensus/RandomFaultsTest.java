package io.tidemark.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNetwork;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Set {@code -Dseeds=N} for a longer search. */
class RandomFaultsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 100);
  private static final int FAULTS = 60;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void noCommittedRecordIsLostOrReordered(int size) {
    LongStream.range(0, SEEDS).parallel().forEach(seed -> run(seed, size));
  }

  @Test
  void norWhileTheVotersAndTheirLeaderChange() {
    int eras =
        LongStream.range(0, SEEDS).parallel().mapToInt(RandomFaultsTest::runWithChanges).sum();

    assertThat(eras).isGreaterThan(3 * SEEDS);
  }

  @Test
  void aSeedRepeatsItsRun() {
    assertThat(run(7, 5)).isEqualTo(run(7, 5)).isNotEqualTo(run(8, 5));
  }

  private static List<Long> run(long seed, int size) {
    var cluster = TestCluster.running(seed, size);
    var faults = new Faults(cluster);
    for (int count = 0; count < FAULTS; count++) {
      faults.inject();
      cluster.simulation.runFor(
          Duration.ofMillis(faults.random.nextInt(1 << faults.random.nextInt(12))));
    }
    faults.heal();
    cluster.awaitHealth(Duration.ofSeconds(10));
    return cluster.committed;
  }

  /** Returns the number of eras. */
  private static int runWithChanges(long seed) {
    var cluster = new TestCluster(seed, 3, 4);
    cluster.startAll();
    cluster.awaitHealth(Duration.ofSeconds(1));
    var faults = new Faults(cluster);
    for (int count = 0; count < 2 * FAULTS; count++) {
      switch (faults.random.nextInt(8)) {
        case 0, 1, 2 -> faults.changeVoters();
        case 3 -> faults.heal();
        case 4 -> faults.changeLeader();
        default -> faults.inject();
      }
      cluster.simulation.runFor(
          Duration.ofMillis(faults.random.nextInt(1 << faults.random.nextInt(12))));
    }
    faults.heal();
    cluster.awaitHealth(Duration.ofSeconds(10));
    return cluster.era.number();
  }

  /** Any faults at all, except that at most a minority of the disks is wrong at a time. */
  private static final class Faults {
    private final TestCluster cluster;
    private final RandomGenerator random;
    private final SimulatedNetwork network;
    private final Map<SimulatedNode, List<SimulatedDisk.Image>> images = new HashMap<>();
    private final Set<SimulatedNode> wrongDisks = new HashSet<>();

    Faults(TestCluster cluster) {
      this.cluster = cluster;
      random = cluster.simulation.random();
      network = cluster.simulation.network();
      cluster.simulation.afterEveryStep(() ->
          wrongDisks.removeIf(node ->
              cluster.isCaughtUp(node)
                  && cluster.log(node).era().number() == cluster.era.number()));
    }

    void inject() {
      SimulatedNode node = any(cluster.nodes());
      images.computeIfAbsent(node, _ -> new ArrayList<>()).add(node.disk().copy());
      switch (random.nextInt(22)) {
        case 0 -> node.crash();
        case 1 -> node.kill();
        case 2 -> node.restart();
        case 3 -> node.crashAtDiskChange(random.nextInt(1, 40));
        case 4 -> cluster.nodes().forEach(SimulatedNode::crash);
        case 5 -> spoil(node, node.disk()::wipe);
        case 6, 7 -> spoil(node, () -> node.disk().restore(any(images.get(node))));
        case 8 -> spoil(node, () -> node.disk().flipRandomByte(_ -> true));
        case 9 -> node.pause();
        case 10 -> network.isolate(List.of(node.id(), any(cluster.voters)));
        case 11 -> network.cut(node.id(), any(cluster.voters));
        case 12 -> network.setLoss(random.nextDouble(0.3));
        case 13 -> network.setReordering(random.nextDouble(0.5), Duration.ofSeconds(3));
        case 14 -> node.slowLoops("log-disk"::equals, Duration.ofMillis(random.nextInt(1000)));
        case 15 -> node.slowLoops(_ -> true, Duration.ofMillis(random.nextInt(20)));
        case 16 -> node.disk().failSyncs(true);
        case 17 -> node.disk().setCapacity(node.disk().usedBytes() + random.nextInt(500));
        case 18 -> cluster.startAll();
        case 19 -> network.heal();
        default -> heal();
      }
    }

    void changeVoters() {
      List<SimulatedNode> nodes = new ArrayList<>(cluster.nodes());
      Collections.shuffle(nodes, random);
      cluster.changeVoters(nodes.subList(0, random.nextBoolean() ? 3 : 5));
    }

    void changeLeader() {
      NodeId next = any(cluster.nodes()).id();
      cluster.nodes().stream()
          .filter(SimulatedNode::isRunning)
          .forEach(node -> cluster.log(node).handOverTo(next));
    }

    void heal() {
      network.heal();
      for (SimulatedNode node : cluster.nodes()) {
        node.resume();
        node.restoreLoopSpeed();
        node.crashAtDiskChange(0);
        node.disk().failSyncs(false);
        node.disk().setCapacity(Long.MAX_VALUE);
      }
      cluster.startAll();
    }

    private void spoil(SimulatedNode node, Runnable damage) {
      if (wrongDisks.contains(node) || wrongDisks.size() < cluster.voters.size() / 2) {
        node.crash();
        damage.run();
        wrongDisks.add(node);
        node.start();
      }
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
