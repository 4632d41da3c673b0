package io.tidemark.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.consensus.restart.Loss;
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
    cluster.log(restarted).proceedWithout(new Loss(Set.of(new NodeId("typo")), 1));
    assertThat(cluster.commitsWithin(LONG)).isFalse();
    assertThat(cluster.log(restarted).waitingFor()).contains("[typo] are not among");

    cluster.log(restarted).proceedWithout(new Loss(Set.of(gone.id()), 1));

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

    cluster
        .log(lost.getFirst())
        .proceedWithout(new Loss(Set.of(lost.getFirst().id(), lost.getLast().id()), 1));
    cluster.awaitHealth(SECOND);
  }

  @Test
  void theOperatorsWordOnALossDoesNotCoverTheNext() {
    var cluster = TestCluster.running(10, 3);
    SimulatedNode a = cluster.nodes().get(0);
    SimulatedNode b = cluster.nodes().get(1);
    SimulatedNode c = cluster.nodes().get(2);
    cluster.loss = new Loss(Set.of(b.id(), c.id()), 1);
    for (SimulatedNode lost : List.of(b, c)) {
      lost.crash();
      lost.disk().wipe();
    }
    cluster.startAll();
    cluster.awaitHealth(LONG);
    cluster.simulation.runFor(SECOND);

    // Only b and c have the next records, and then b forgets them.
    cluster.simulation.network().isolate(List.of(a.id()));
    cluster.simulation.runFor(LONG);
    c.crash();
    b.crash();
    b.disk().wipe();
    cluster.simulation.network().heal();
    b.start();

    assertThat(cluster.commitsWithin(LONG)).isFalse();
    assertThat(cluster.log(b).waitingFor()).contains("--incident 2");
    c.start();
    cluster.awaitHealth(LONG);

    c.crash();
    cluster.loss = new Loss(Set.of(c.id()), 2);
    b.restart();
    cluster.awaitHealth(LONG);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void anOldDiskDoesNotReviveTheOperatorsWord(int secondsCutOff) {
    var cluster = TestCluster.running(13, 3);
    SimulatedNode a = cluster.nodes().get(0);
    SimulatedNode b = cluster.nodes().get(1);
    SimulatedNode c = cluster.nodes().get(2);
    SimulatedDisk.Image beforeTheLoss = a.disk().copy();
    cluster.loss = new Loss(Set.of(b.id(), c.id()), 1);
    for (SimulatedNode lost : List.of(b, c)) {
      lost.crash();
      lost.disk().wipe();
    }
    cluster.startAll();
    cluster.awaitHealth(LONG);
    cluster.simulation.runFor(SECOND);

    // Only a and b have the next records, and then a forgets them.
    cluster.simulation.network().isolate(List.of(c.id()));
    cluster.simulation.runFor(LONG);
    a.crash();
    b.crash();
    a.disk().restore(beforeTheLoss);
    a.start();
    cluster.simulation.runFor(Duration.ofSeconds(secondsCutOff));
    cluster.simulation.network().heal();

    assertThat(cluster.commitsWithin(LONG)).isFalse();
    assertThat(cluster.log(a).waitingFor()).contains("--incident 2");
    b.start();
    cluster.awaitHealth(LONG);
  }

  @Test
  void lostVotersOfALaterEraCanBeGivenUpByOneThatHasForgottenThatEra() {
    var cluster = new TestCluster(11, 3, 1);
    cluster.startAll();
    List<SimulatedNode> next =
        List.of(cluster.nodes().get(0), cluster.nodes().get(1), cluster.nodes().get(3));
    passOn(cluster, next);
    List<SimulatedNode> lost = next.subList(1, 3);
    lost.forEach(SimulatedNode::crash);
    lost.forEach(node -> node.disk().wipe());

    cluster.loss = new Loss(Set.of(lost.getFirst().id(), lost.getLast().id()), 1);
    lost.getFirst().start();

    cluster.awaitHealth(LONG);
  }

  @Test
  void aSoleVoterWithAnOldDiskWaitsForTheVotersThatItsOptionsName() {
    var cluster = new TestCluster(12, 1, 2);
    cluster.startAll();
    cluster.awaitHealth(SECOND);
    SimulatedNode first = cluster.nodes().getFirst();
    SimulatedDisk.Image old = first.disk().copy();
    passOn(cluster, cluster.nodes());
    cluster.named = cluster.era.voters();
    first.crash();
    first.disk().restore(old);
    cluster.simulation.network().isolate(List.of(first.id()));
    first.start();

    assertThat(cluster.simulation.runUntil(() -> cluster.isCaughtUp(first), LONG)).isFalse();
    assertThat(cluster.log(first).waitingFor()).contains("[n0, n1, n2]", "coordinators [n0]");

    cluster.simulation.network().heal();
    cluster.awaitHealth(LONG);
  }

  private static void passOn(TestCluster cluster, List<SimulatedNode> next) {
    for (int attempt = 0; attempt < 10 && cluster.era.number() < 2; attempt++) {
      cluster.simulation.runFor(SECOND);
      cluster.changeVoters(next);
      cluster.simulation.runFor(SECOND);
    }
    assertThat(cluster.era.number()).isEqualTo(2);
    cluster.awaitHealth(LONG);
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
