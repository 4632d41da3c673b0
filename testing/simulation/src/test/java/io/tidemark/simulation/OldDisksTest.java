package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that return with old disks, where no other coordinator can tell. */
class OldDisksTest {
  private final Payments pair = new Payments(Shape.small(2).withCoordinators(1));

  @Test
  void aSoleCoordinatorWithAnOldDiskServesNothingUntilItsOwnIsBack() {
    assertThat(pair.pay(0, 1)).isTrue();
    SimulatedDisk.Image old = pair.disk(0).copy();
    assertThat(pair.pay(0, 1)).isTrue();
    pair.kill(0);
    SimulatedDisk.Image current = pair.disk(0).copy();

    pair.disk(0).restore(old);
    pair.start(0);

    assertThat(pair.count(0)).isEmpty();
    assertThat(pair.pay(0, 1)).isFalse();

    // The worker forgets the last commits in a restart, and the log must not.
    pair.kill(0, 1);
    pair.start(0, 1);
    assertThat(pair.count(0)).isEmpty();

    pair.kill(0);
    pair.disk(0).restore(current);
    pair.start(0);
    assertThat(pair.count(0)).contains(2);
    assertThat(pair.pay(1, 1)).isTrue();
  }

  /**
   * A stopped cluster starts again, or it went on and all that it then had is back from copies. So
   * is the first node of a cluster that has grown since, if it starts alone with its first options.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void copiesOfAllDisksAreServedAsTheClusterThatStoppedThere(int nodes, boolean wentOn) {
    Payments cluster = new Payments(Shape.small(nodes).withCoordinators(nodes));
    int[] all = IntStream.range(0, nodes).toArray();
    assertThat(cluster.pay(0, 1)).isTrue();
    cluster.kill(all);
    List<SimulatedDisk.Image> copies =
        Arrays.stream(all).mapToObj(node -> cluster.disk(node).copy()).toList();
    if (wentOn) {
      cluster.start(all);
      assertThat(cluster.count(0)).contains(1);
      assertThat(cluster.pay(0, 1)).isTrue();
      cluster.kill(all);
      Arrays.stream(all).forEach(node -> cluster.disk(node).restore(copies.get(node)));
    }

    cluster.start(all);

    assertThat(cluster.count(0)).contains(1);
  }

  @Test
  void aSoleCoordinatorWaitsForTheWorkerThatWouldKnowOfLaterCommits() {
    assertThat(pair.pay(0, 1)).isTrue();
    SimulatedDisk.Image old = pair.disk(0).copy();
    assertThat(pair.pay(0, 10)).isTrue();
    pair.kill(0, 1);
    pair.disk(0).restore(old);

    pair.start(0);
    assertThat(pair.count(0)).isEmpty();
    pair.start(1);
    assertThat(pair.count(0)).isEmpty();
    assertThat(pair.count(1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aDiskThatLacksOneConfirmedWriteIsNoticedAfterAllNodesHaveRestarted(int nodes) {
    Payments sole = new Payments(Shape.small(nodes).withCoordinators(1));
    int[] all = IntStream.range(0, nodes).toArray();
    assertThat(sole.pay(0, 1)).isTrue();
    SimulatedDisk.Image old = sole.disk(0).copy();
    assertThat(sole.pay(0, 1)).isTrue();
    Arrays.stream(all).forEach(n -> sole.node(n).crash());
    sole.disk(0).restore(old);

    sole.start(all);

    assertThat(sole.count(0)).isEmpty();
  }

  @Test
  void threeDisksThatLackOneConfirmedWriteAreNoticedAfterAllNodesHaveRestarted() {
    Payments six = new Payments(new Shape(6, 6, WorkerGroups.GROUPED_FROM, 2));
    int[] all = IntStream.range(0, 6).toArray();
    assertThat(six.pay(0, 1)).isTrue();
    List<SimulatedDisk.Image> old =
        IntStream.range(0, 3).mapToObj(n -> six.disk(n).copy()).toList();
    assertThat(six.pay(0, 1)).isTrue();
    Arrays.stream(all).forEach(n -> six.node(n).crash());
    IntStream.range(0, 3).forEach(n -> six.disk(n).restore(old.get(n)));

    six.start(all);

    assertThat(six.count(0)).isEmpty();
  }

  @Test
  void restartedCoordinatorsServeTheLastCommitFromOneWorker() {
    Payments six = new Payments(new Shape(6, 6, WorkerGroups.GROUPED_FROM, 2));
    assertThat(six.pay(0, 2)).isTrue();
    IntStream.range(0, 6).forEach(n -> six.node(n).crash());

    six.giveUp(3, 4);
    six.start(0, 1, 2, 5);

    assertThat(six.count(0)).contains(2);
  }

  @Test
  void followersThatHearNoWorkerServeWhatTheLeaderServes() {
    Payments six = new Payments(new Shape(6, 6, WorkerGroups.GROUPED_FROM, 2));
    int leading = six.nodesWhere("is_leader")[0];
    int gateway = (leading + 1) % 3;
    NodeId leader = six.node(leading).id();
    NodeId cutOff = six.node(gateway).id();
    List<NodeId> workers = IntStream.range(3, 6).mapToObj(n -> six.node(n).id()).toList();
    six.simulation
        .network()
        .dropIf(sent ->
            switch (sent.channel()) {
              case COORDINATOR -> workers.contains(sent.from()) && !sent.to().equals(leader);
              case GATEWAY, CONFIRMED -> sent.from().equals(leader) && sent.to().equals(cutOff);
              default -> false;
            });
    six.simulation.runFor(Duration.ofSeconds(6));

    Duration before = six.simulation.now();
    assertThat(six.pay(gateway, 5)).isTrue();

    assertThat(six.simulation.now().minus(before)).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void aSoleCoordinatorGoesOnServingWhileTheOtherWorkerIsDown() {
    assertThat(pair.pay(0, 3)).isTrue();

    pair.kill(1);

    assertThat(pair.count(0)).contains(3);
  }

  @Test
  void aSoleCoordinatorGoesOnOnceALostWorkerIsBackWithAnEmptyDisk() {
    assertThat(pair.pay(0, 3)).isTrue();
    pair.kill(0, 1);
    pair.disk(1).wipe();
    pair.start(0, 1);

    assertThat(pair.count(0)).contains(3);
    assertThat(pair.pay(0, 1)).isTrue();
  }

  @Test
  void aWorkerOfAnotherClusterWhoseFolderDoesNotSaySoIsLeftOut() {
    Payments other = new Payments(Shape.small(4));
    assertThat(other.pay(0, 5)).isTrue();
    other.disk(3).root().delete("generation");
    Payments four = new Payments(Shape.small(4));
    assertThat(four.administer(NodeVerb.REMOVE_NODES, 3)).isCompleted();
    four.simulation.runFor(Duration.ofSeconds(5));
    four.node(3).kill();
    four.disk(3).restore(other.disk(3).copy());
    four.node(3).forgetCluster();
    assertThat(four.administer(NodeVerb.ADD_NODES, 3)).isCompleted();

    if (!four.node(3).isRunning()) {
      four.start(3);
    }
    four.simulation.runFor(Duration.ofSeconds(10));

    assertThat(four.nodesWhere("copies_in_sync > 0")).containsExactly(0, 1, 2);
    assertThat(four.nodesWhere("state = 'up'")).containsExactly(0, 1, 2);
    assertThat(four.count(0)).contains(0);
    assertThat(four.count(3)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aNamesakeWhoseFolderDoesNotNameItsClusterIsRebuilt(int secondsAway) {
    Payments other = new Payments(Shape.small(4));
    assertThat(other.pay(0, 20)).isTrue();
    other.kill(3);
    other.disk(3).root().delete("generation");
    Payments four = new Payments(Shape.small(4));
    assertThat(four.pay(0, 1)).isTrue();
    four.outcome(four.session(0).define("CREATE TABLE later (id BIGINT)"));
    for (int i = 0; i < 25; i++) {
      four.outcome(four.session(0).write("INSERT INTO later VALUES ($1)", i));
    }
    four.kill(3);
    four.disk(3).restore(other.disk(3).copy());
    four.node(3).forgetCluster();
    four.simulation.runFor(Duration.ofSeconds(secondsAway));

    four.start(3);
    four.simulation.runFor(Duration.ofSeconds(30));

    assertThat(four.nodesWhere("copies_in_sync > 0")).containsExactly(0, 1, 2, 3);
    assertThat(IntStream.range(0, 4).mapToObj(four::count)).containsOnly(Optional.of(1));
  }

  @Test
  void foldersThatDoNotNameTheirClusterKeepItsRows() {
    Payments four = new Payments(Shape.small(4));
    assertThat(four.pay(0, 5)).isTrue();
    for (int node = 0; node < 4; node++) {
      four.kill(node);
      four.disk(node).root().delete("generation");
      four.node(node).forgetCluster();
    }

    four.giveUp(3);
    four.start(0, 1, 2);
    assertThat(four.count(0)).contains(5);
    assertThat(four.pay(0, 1)).isTrue();
    four.start(3);
    four.simulation.runFor(Duration.ofSeconds(30));

    assertThat(four.nodesWhere("state = 'up'")).containsExactly(0, 1, 2, 3);
    assertThat(four.count(3)).contains(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lateFoldersThatDoNotNameTheirClusterKeepTheLastCommit(int failing) {
    Payments five = new Payments(Shape.small(5));
    assertThat(five.pay(0, 20)).isTrue();
    for (int node = 0; node < 5; node++) {
      five.kill(node);
      five.disk(node).root().delete("generation");
      five.node(node).forgetCluster();
    }
    five.giveUp(3, 4);
    // Some shards start with one replica, and copying them takes long.
    five.simulation.network().dropIf(sent -> sent.channel() == Channel.COPY);
    five.start(0, 1, 2);
    five.simulation.runFor(Duration.ofSeconds(60));

    five.kill(failing);
    five.disk(failing).wipe();
    five.simulation.network().heal();
    five.start(failing, 3, 4);
    five.simulation.runFor(Duration.ofSeconds(30));

    assertThat(five.count(3)).contains(20);
  }

  @Test
  void aWorkersFolderIsClosedToEarlierReleasesLikeACoordinators() {
    Payments four = new Payments(Shape.small(4));

    assertThat(four.simulation.nodes()).allMatch(SimulatedNode::hasOpenedState);
  }

  @Test
  void workersThatJoinedAfterTheCopyStopAnOldLogThatCannotTellItsCluster() {
    Payments three = new Payments(Shape.small(4).withCoordinators(1));
    assertThat(three.administer(NodeVerb.REMOVE_NODES, 3)).isCompleted();
    three.simulation.runFor(Duration.ofSeconds(5));
    three.node(3).kill();
    three.kill(0, 1, 2);
    IntStream.range(0, 4).forEach(n -> three.node(n).forgetCluster());
    List<SimulatedDisk.Image> old =
        IntStream.range(0, 3).mapToObj(n -> three.disk(n).copy()).toList();
    three.start(0, 1, 2);
    assertThat(three.count(0)).contains(0);
    assertThat(three.administer(NodeVerb.ADD_NODES, 3)).isCompleted();
    if (!three.node(3).isRunning()) {
      three.start(3);
    }
    three.simulation.runFor(Duration.ofSeconds(10));
    assertThat(three.pay(0, 5)).isTrue();
    three.kill(0, 1, 2);
    IntStream.range(0, 3).forEach(n -> three.disk(n).restore(old.get(n)));

    three.start(0, 1, 2);
    three.simulation.runFor(Duration.ofSeconds(2));

    assertThat(three.count(0)).isEmpty();
  }

  @Test
  void aRemovedWorkerWhoseFolderNamesItsClusterButNoGenerationJoinsAgain() {
    Payments four = new Payments(Shape.small(4));
    assertThat(four.administer(NodeVerb.REMOVE_NODES, 3)).isCompleted();
    four.simulation.runFor(Duration.ofSeconds(5));
    four.node(3).kill();
    four.disk(3).root().delete("generation");

    assertThat(four.administer(NodeVerb.ADD_NODES, 3)).isCompleted();
    if (!four.node(3).isRunning()) {
      four.start(3);
    }
    four.simulation.runFor(Duration.ofSeconds(10));

    assertThat(four.nodesWhere("copies_in_sync > 0")).containsExactly(0, 1, 2, 3);
  }

  @Test
  void theWorkersOfASoleCoordinatorsMachineDoNotVouchForIt() {
    // The coordinator and the workers n1 and n2 are on one machine, and n3 and n4 on another.
    Payments five = new Payments(new Shape(5, 6, WorkerGroups.GROUPED_FROM, 2).withCoordinators(1));
    assertThat(five.pay(0, 1)).isTrue();
    List<SimulatedDisk.Image> old =
        IntStream.range(0, 3).mapToObj(n -> five.disk(n).copy()).toList();
    assertThat(five.pay(0, 10)).isTrue();
    five.kill(0, 1, 2, 3, 4);
    IntStream.range(0, 3).forEach(n -> five.disk(n).restore(old.get(n)));

    five.start(0, 1, 2);

    assertThat(five.count(0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oldDisksServeNothingWhileTheOnlyNewerWorkerIsDown(int coordinators) {
    Payments four = stoppedWithThreeOldDisks(coordinators);

    four.start(0, 1, 2);

    IntStream.range(0, 3).forEach(n -> assertThat(four.count(n)).isEmpty());
    assertThat(four.pay(0, 1)).isFalse();
  }

  @Test
  void aCoordinatorThatSleptThroughTheLostCommitsDoesNotVouchForOldDisks() {
    Payments five = new Payments(Shape.small(5));
    assertThat(five.pay(0, 1)).isTrue();
    List<SimulatedDisk.Image> old =
        IntStream.range(0, 4).mapToObj(n -> five.disk(n).copy()).toList();
    NodeId asleep = five.node(2).id();
    five.simulation
        .network()
        .dropIf(sent -> sent.from().equals(asleep) != sent.to().equals(asleep));
    five.simulation.runFor(Duration.ofSeconds(10));
    assertThat(five.pay(0, 5)).isTrue();
    five.kill(0, 1, 3, 4);
    IntStream.of(0, 1, 3).forEach(n -> five.disk(n).restore(old.get(n)));

    five.simulation.network().heal();
    five.start(0, 1, 3);
    five.simulation.runFor(Duration.ofSeconds(60));
    IntStream.range(0, 4).forEach(n -> assertThat(five.count(n)).isEmpty());

    // It has not moved the missing worker's replicas away either.
    five.kill(0, 1);
    five.start(0, 1);
    assertThat(five.count(0)).isEmpty();
  }

  @Test
  void coordinatorsThatRestartInTurnDoNotWaitForADeadWorker() {
    Payments six = new Payments(new Shape(6, 6, WorkerGroups.GROUPED_FROM, 2));
    six.kill(3);

    for (int node = 0; node < 3; node++) {
      six.kill(node);
      six.start(node);
      six.simulation.runFor(Duration.ofSeconds(5));
      assertThat(six.pay(node, 1)).isTrue();
    }

    assertThat(six.count(0)).contains(3);
  }

  @Test
  void newCoordinatorsDoNotWaitForADeadWorker() {
    Payments four = new Payments(Shape.small(4).withCoordinators(1));
    four.kill(3);

    assertThat(four.administer(NodeVerb.SET_COORDINATORS, 0, 1, 2)).isCompleted();

    assertThat(four.pay(1, 1)).isTrue();
    assertThat(four.count(2)).contains(1);
  }

  @Test
  void aWorkerWhoseReplicasHadMovedBeforeTheStopIsNotAwaited() {
    Payments four = new Payments(Shape.small(4));
    four.kill(3);
    four.simulation.runFor(Duration.ofSeconds(40));
    assertThat(four.pay(0, 1)).isTrue();

    four.kill(0, 1, 2);
    four.start(0, 1, 2);

    assertThat(four.count(0)).contains(1);
  }

  /** Node 3 knows of six payments, and the others of one. */
  private static Payments stoppedWithThreeOldDisks(int coordinators) {
    Payments four = new Payments(Shape.small(4).withCoordinators(coordinators));
    assertThat(four.pay(0, 1)).isTrue();
    four.kill(0, 1, 2, 3);
    List<SimulatedDisk.Image> old =
        IntStream.range(0, 3).mapToObj(n -> four.disk(n).copy()).toList();
    four.start(0, 1, 2, 3);
    assertThat(four.count(0)).contains(1);
    assertThat(four.pay(0, 5)).isTrue();
    four.kill(0, 1, 2, 3);
    IntStream.range(0, 3).forEach(n -> four.disk(n).restore(old.get(n)));
    return four;
  }

  @Test
  void aHistoryThatWentOnFromOldDisksStopsWhenAWorkerOfTheLostOneReturns() {
    Payments four = stoppedWithThreeOldDisks(3);

    // The other history gets as many generations as the lost one, and more epochs.
    four.giveUp(3);
    four.start(0, 1, 2);
    assertThat(four.count(0)).contains(1);
    assertThat(four.pay(0, 50)).isTrue();
    four.start(3);
    four.simulation.runFor(Duration.ofSeconds(2));

    IntStream.range(0, 4).forEach(n -> assertThat(four.count(n)).isEmpty());
    four.kill(3);
    assertThat(four.count(0)).isEmpty();

    four.disk(3).wipe();
    four.start(3);
    assertThat(four.count(3)).contains(51);
    assertThat(four.pay(3, 1)).isTrue();
  }
}
