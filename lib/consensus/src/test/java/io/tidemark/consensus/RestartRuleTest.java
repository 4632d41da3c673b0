package io.tidemark.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.runtime.Disk;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartRuleTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration LONG = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void followersRestartOneAtATimeWithEmptyDisksAndCommitsNeverPause(int size) {
    var cluster = TestCluster.running(1, size);
    for (SimulatedNode follower : cluster.followers()) {
      follower.crash();
      follower.disk().wipe();
      follower.start();
      for (int record = 0; record < 5; record++) {
        cluster.awaitCommit(Duration.ofMillis(70));
      }
      assertThat(cluster.isCaughtUp(follower)).isTrue();
    }
    assertThat(cluster.elections).isEqualTo(1);
  }

  /**
   * The leader then offers it a snapshot that is older than the state that it was admitted with.
   */
  @Test
  void aVoterThatAQuorumAdmitsAfterALongAbsenceGetsTheNextRecords() {
    for (int seed = 0; seed < 8; seed++) {
      var cluster = TestCluster.running(seed, 5);
      SimulatedNode returning = cluster.followers().getFirst();
      cluster.followers().getLast().crash();
      returning.crash();
      cluster.simulation.runFor(Duration.ofMillis(3000 + 100 * seed));
      returning.start();
      cluster.simulation.await("its admission", SECOND, () -> cluster.isCaughtUp(returning));
      cluster.awaitHealth(Duration.ofMillis(250));
    }
  }

  @Test
  void anOldDiskCannotElectAVoterThatMissedRecords() {
    var cluster = TestCluster.running(2, 3);
    SimulatedNode leader = cluster.leader();
    SimulatedNode behind = cluster.followers().getFirst();
    SimulatedNode forgetful = cluster.followers().getLast();
    SimulatedDisk.Image old = forgetful.disk().copy();
    cluster.simulation.network().isolate(List.of(behind.id()));
    cluster.simulation.runFor(SECOND);

    leader.crash();
    forgetful.crash();
    forgetful.disk().restore(old);
    forgetful.start();
    cluster.simulation.network().heal();

    assertThat(cluster.commitsWithin(LONG)).isFalse();
    assertThat(cluster.log(forgetful).waitingFor()).startsWith("the coordinators [" + leader + "]");
    leader.start();
    cluster.awaitHealth(SECOND);
  }

  @Test
  void aDeposedLeaderCannotVouchForARestartedVoter() {
    var cluster = TestCluster.running(3, 5);
    SimulatedNode deposed = cluster.leader();
    List<SimulatedNode> others = cluster.followers();
    SimulatedNode restarted = others.getFirst();
    cluster.simulation.network().isolate(List.of(deposed.id(), others.getLast().id()));
    deposed.pause();
    cluster.awaitCommit(SECOND);

    restarted.crash();
    restarted.disk().wipe();
    cluster.simulation.network().heal();
    cluster
        .simulation
        .network()
        .isolate(List.of(deposed.id(), others.getLast().id(), restarted.id()));
    restarted.start();
    deposed.resume();

    assertThat(cluster.simulation.runUntil(() -> cluster.isCaughtUp(restarted), LONG)).isFalse();
    cluster.simulation.network().heal();
    cluster.awaitHealth(SECOND);
  }

  @Test
  void aQuorumAdmitsAVoterWhileAnotherIsDown() {
    var cluster = TestCluster.running(4, 5);
    List<SimulatedNode> followers = cluster.followers();
    followers.get(0).crash();
    followers.get(1).crash();
    followers.get(1).disk().wipe();
    followers.get(1).start();
    cluster.awaitHealth(SECOND);

    followers.get(2).crash();

    cluster.awaitCommit(SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aPowerCutHealsItselfThoughAMinorityOfDisksIsWrong(int size) {
    var cluster = TestCluster.running(5, size);
    SimulatedNode leader = cluster.leader();
    SimulatedNode follower = cluster.followers().getFirst();
    SimulatedDisk.Image old = leader.disk().copy();
    cluster.simulation.runFor(LONG);

    cluster.nodes().forEach(SimulatedNode::crash);
    leader.disk().restore(old);
    if (size == 5) {
      follower.disk().wipe();
    }
    cluster.startAll();

    cluster.awaitHealth(SECOND);
  }

  @Test
  void theOperatorCanGiveUpOnAVoterThatIsGone() {
    var cluster = TestCluster.running(6, 3);
    SimulatedNode gone = cluster.followers().getFirst();
    SimulatedNode restarted = cluster.followers().getLast();
    gone.crash();
    restarted.restart();
    cluster.simulation.runFor(SECOND);
    assertThat(cluster.commitsWithin(LONG)).isFalse();
    assertThatThrownBy(() -> cluster.log(restarted).proceedWithout(Set.of(new NodeId("typo"))))
        .hasMessageStartingWith("[typo] are not all among");

    cluster.log(restarted).proceedWithout(Set.of(gone.id()));

    cluster.awaitHealth(SECOND);
  }

  @Test
  void aMajorityOfLostDisksNeedsTheOperator() {
    var cluster = TestCluster.running(7, 3);
    List<SimulatedNode> lost = cluster.followers();
    lost.forEach(SimulatedNode::crash);
    lost.getFirst().disk().wipe();
    lost.getLast().disk().flipByte("consensus/log", 20);
    cluster.simulation.runFor(SECOND);
    cluster.startAll();
    assertThat(cluster.commitsWithin(LONG.plusMillis(500))).isFalse();
    assertThat(cluster.log(lost.getFirst()).waitingFor())
        .startsWith("an operator: the coordinators " + lost);

    cluster.log(lost.getFirst()).proceedWithout(Set.of(lost.getFirst().id(), lost.getLast().id()));

    cluster.awaitHealth(SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptyDisksNeverFormAClusterByThemselves(int size) {
    var cluster = new TestCluster(8, size);
    cluster.nodes().forEach(node -> node.disk().wipe());

    cluster.startAll();

    assertThat(cluster.commitsWithin(LONG.plusMillis(500))).isFalse();
    assertThat(cluster.log(cluster.nodes().getFirst()).waitingFor()).contains("never created");
  }

  @Test
  void refusesToCreateOverALogOrWithAnEvenNumberOfVoters() {
    var cluster = new TestCluster(9, 3);
    Disk disk = cluster.nodes().getFirst().disk().root();

    assertThatThrownBy(() -> ReplicatedLogs.create(disk, cluster.voters))
        .hasMessageContaining("already holds");
    assertThatThrownBy(() -> ReplicatedLogs.create(disk, cluster.voters.subList(0, 2)))
        .hasMessageContaining("1, 3 or 5");
  }
}
