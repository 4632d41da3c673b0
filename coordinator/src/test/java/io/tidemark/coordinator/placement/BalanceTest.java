package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BalanceTest {
  private static final NodeId FIRST = new NodeId("w1");
  private static final NodeId SECOND = new NodeId("w2");
  private static final NodeId NEWCOMER = new NodeId("w3");
  private static final long SETTLED_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int SHARD = 7;

  private final Simulation simulation = new Simulation(1);
  private final Platform platform = startCoordinator();
  private final Workers workers = new Workers(platform.clock(), platform.network());
  private final Balance balance = new Balance(platform.clock(), workers, placement(FIRST, SECOND));
  private long sequence;

  @Test
  void easingANewcomerInMakesNoShardCountAsHot() {
    report(FIRST, 0.3, Map.of(SHARD, 10));
    report(SECOND, 0.3, Map.of());
    report(NEWCOMER, 0.1, Map.of());

    assertThat(balance.restore(placement(FIRST, SECOND, NEWCOMER), SETTLED_NANOS))
        .contains(NEWCOMER);
    assertThat(balance.cost(SHARD)).isEqualTo(1);
  }

  @Test
  void aNewLeaderTellsANewcomerFromASlowNode() {
    Balance inherited = new Balance(platform.clock(), workers, placement(12, FIRST, NEWCOMER));
    report(FIRST, 0.3, Map.of());
    report(NEWCOMER, 0.3, Map.of());

    assertThat(inherited.copyWeight(NEWCOMER)).isEqualTo(100);
    assertThat(inherited.copyWeight(FIRST)).isEqualTo(30);
  }

  @Test
  void aNewcomerWarmsUpThoughGenerationsAreShort() {
    for (int generation = 0; generation < 3; generation++) {
      pass(3);
      report(FIRST, 0.3, Map.of());
      report(NEWCOMER, 0.1, Map.of());
      assertThat(balance.weight(NEWCOMER)).isEqualTo(12);
      balance.restore(placement(FIRST, NEWCOMER), Duration.ofSeconds(3).toNanos());
    }
    assertThat(balance.weight(NEWCOMER)).isEqualTo(36);
  }

  @Test
  void aShardCountsAsHotFromItsLeadersReliefUntilItHasCooled() {
    Placement placement = placement(FIRST, SECOND);
    report(FIRST, 1, Map.of(SHARD, 10));
    report(SECOND, 0.2, Map.of());
    assertThat(balance.relieve(placement, SETTLED_NANOS, true)).contains(FIRST);
    assertThat(balance.cost(SHARD)).isEqualTo(10);

    simulation.runFor(Duration.ofNanos(SETTLED_NANOS));
    report(SECOND, 0.2, Map.of());
    report(FIRST, 0.05, Map.of());
    assertThat(balance.relieve(placement, 2 * SETTLED_NANOS, false)).isEmpty();
    assertThat(balance.restore(placement, 2 * SETTLED_NANOS)).contains(FIRST);
    assertThat(balance.cost(SHARD)).isEqualTo(1);
  }

  @Test
  void aSlowDiskLosesItsCopiesUntilItsNextTrialHoweverIdleItLooks() {
    Placement placement = placement(FIRST, SECOND);
    reportDisks(Duration.ZERO, 1, 0.1);
    assertThat(balance.relieveDisk(placement, true)).isEmpty();
    reportDisks(Duration.ofSeconds(4), 1, 0.1);
    assertThat(balance.relieveDisk(placement, true)).contains(FIRST);
    assertThat(balance.copyWeight(FIRST)).isEqualTo(5);

    reportDisks(Duration.ofMinutes(9), 0, 0);
    assertThat(balance.restore(placement, SETTLED_NANOS)).isEmpty();
    reportDisks(Duration.ofMinutes(2), 0, 0);
    assertThat(balance.restore(placement, SETTLED_NANOS)).contains(FIRST);
  }

  @Test
  void noDiskIsRelievedIfAllAreBusyOrTheTablesAreFresh() {
    for (int sample = 0; sample < 8; sample++) {
      boolean allBusy = sample < 4;
      reportDisks(Duration.ofSeconds(2), 1, allBusy ? 0.7 : 0.1);
      assertThat(balance.relieveDisk(placement(FIRST, SECOND), allBusy)).isEmpty();
    }
  }

  @Test
  void aRelievedNodesRoomIsNoReasonToRelieveTheNext() {
    NodeId third = new NodeId("w4");
    Placement placement = placement(FIRST, SECOND, third);
    Balance three = new Balance(platform.clock(), workers, placement);
    report(FIRST, 1, Map.of());
    report(SECOND, 0.15, Map.of());
    report(third, 0.15, Map.of());
    assertThat(three.relieve(placement, SETTLED_NANOS, true)).contains(FIRST);

    report(FIRST, 0.1, Map.of());
    report(SECOND, 0.9, Map.of());
    report(third, 0.6, Map.of());
    assertThat(three.relieve(placement, 2 * SETTLED_NANOS, true)).isEmpty();
  }

  @Test
  void reliefsInTurnDoNotLeaveEveryNodeWithALowWeight() {
    Placement placement = placement(FIRST, SECOND);
    report(FIRST, 1, Map.of());
    report(SECOND, 0.25, Map.of());
    assertThat(balance.relieve(placement, SETTLED_NANOS, true)).contains(FIRST);

    report(FIRST, 0.25, Map.of());
    report(SECOND, 1, Map.of());
    assertThat(balance.relieve(placement, 2 * SETTLED_NANOS, true)).contains(SECOND);
    assertThat(balance.copyWeight(FIRST)).isEqualTo(100);
    assertThat(balance.copyWeight(SECOND)).isEqualTo(100);
  }

  @Test
  void aNodeThatRelapsesWaitsTwiceAsLongForItsWork() {
    Placement placement = placement(FIRST, SECOND);
    for (int round = 1; round <= 2; round++) {
      report(FIRST, 1, Map.of());
      report(SECOND, 0.3, Map.of());
      assertThat(balance.relieve(placement, 2L * round * SETTLED_NANOS, true)).contains(FIRST);

      simulation.runFor(Duration.ofSeconds(40));
      report(FIRST, 0.01, Map.of());
      report(SECOND, 0.3, Map.of());
      assertThat(balance.relieve(placement, (2L * round + 1) * SETTLED_NANOS, false)).isEmpty();
      assertThat(balance.restore(placement, SETTLED_NANOS).isPresent()).isEqualTo(round == 1);
    }
  }

  @Test
  void aNodeThatIsStillSlowGetsNothingBackThoughItHasRoom() {
    assertThat(Balance.levelWeight(21, 0.29, 0.25)).isEqualTo(21);
  }

  @Test
  void aNodeThatHasRecoveredGetsWhatMakesItAsBusyAsTheOthers() {
    assertThat(Balance.levelWeight(20, 0.125, 0.375)).isEqualTo(60);
    assertThat(Balance.levelWeight(60, 0.25, 0.375)).isEqualTo(100);
  }

  @Test
  void aBacklogsWeightsLapseOnceAFullShareIsLight() {
    assertThat(Balance.levelWeight(74, 0.23, 0.23)).isEqualTo(100);
    assertThat(Balance.levelWeight(74, 0.5, 0.5)).isEqualTo(74);
  }

  @Test
  void anIdleClusterSharesEqually() {
    assertThat(Balance.levelWeight(10, 0, 0)).isEqualTo(100);
  }

  private void reportDisks(Duration after, double first, double second) {
    simulation.runFor(after);
    report(FIRST, new ToCoordinator.Strain(0.1, first, 0, 1), Map.of());
    report(SECOND, new ToCoordinator.Strain(0.1, second, 0, 1), Map.of());
  }

  private void report(NodeId node, double busy, Map<Integer, Integer> hotShards) {
    report(node, new ToCoordinator.Strain(busy, 0, 0, 1), hotShards);
  }

  private void report(NodeId node, ToCoordinator.Strain strain, Map<Integer, Integer> hotShards) {
    var work =
        new ToCoordinator.Work(
            1,
            0,
            List.of(),
            ToCoordinator.Wait.NONE,
            new TreeMap<>(),
            false,
            new TreeMap<>(hotShards),
            new ToCoordinator.Activity("reading"));
    workers.accept(
        node,
        new ToCoordinator.WorkerStatus(
            1,
            ++sequence,
            "",
            node.name(),
            "",
            null,
            strain,
            false,
            node.equals(NEWCOMER),
            1,
            List.of(),
            work),
        true);
  }

  private static Placement placement(NodeId... members) {
    return placement(100, members);
  }

  private static Placement placement(int weight, NodeId... members) {
    Placement none = Placement.NONE;
    return new Placement(
        1,
        1,
        none.base(),
        none.lineage(),
        Stream.of(members).map(node -> new Placement.Member(node, 1, weight)).toList(),
        none.addresses(),
        1,
        none.shards(),
        none.grid());
  }

  /** Nodes that have not reported since count as down. */
  private void pass(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  private Platform startCoordinator() {
    List<Platform> started = new ArrayList<>();
    simulation.addNode(new NodeId("c1"), started::add).start();
    return started.getFirst();
  }
}
