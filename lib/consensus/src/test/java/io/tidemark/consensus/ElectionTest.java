package io.tidemark.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.wire.VoterMessage;
import io.tidemark.fakes.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @Test
  void aNewLeaderCommitsSoonAfterTheOldOneDies() {
    for (int seed = 0; seed < 200; seed++) {
      var cluster = TestCluster.running(seed, 3 + seed % 2 * 2);
      cluster.simulation.runFor(Duration.ofMillis(seed));

      cluster.leader().crash();

      cluster.awaitCommit(Duration.ofMillis(700));
    }
  }

  @Test
  void leadersThatKeepStallingAreWaitedForUntilTheStallsEnd() {
    for (int seed = 0; seed < 20; seed++) {
      var cluster = TestCluster.running(seed, 3 + seed % 2 * 2);
      for (int stall = 0; stall < 30; stall++) {
        SimulatedNode leader = cluster.leader();
        leader.pause();
        cluster.simulation.runFor(SECOND);
        leader.resume();
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.awaitHealth(SECOND.multipliedBy(5));
      }
      assertThat(cluster.elections).as("elections in 30 stalls").isLessThan(15);

      cluster.simulation.runFor(SECOND.multipliedBy(15));
      cluster.leader().crash();

      cluster.awaitCommit(Duration.ofMillis(700));
    }
  }

  @Test
  void aLateVoterCatchesUpWhenItsEraBeganJustBeforeASnapshot() {
    for (int records = 170; records < 200; records += 3) {
      var cluster = new TestCluster(records, 3, 1);
      cluster.entriesPerSnapshot = 200;
      cluster.startAll();
      SimulatedNode late = cluster.nodes().getLast();
      cluster.simulation.runFor(SECOND);
      cluster.log(late).standBy();
      while (cluster.committed.size() < records) {
        cluster.awaitCommit(SECOND);
      }

      cluster.changeVoters(cluster.nodes().subList(1, 4));
      late.pause();
      cluster.simulation.runFor(SECOND.multipliedBy(3));
      late.resume();

      assertThat(cluster.era.voters()).contains(late.id());
      cluster.awaitHealth(SECOND.multipliedBy(2));
    }
  }

  @Test
  void slowDisksCauseNoElection() {
    var cluster = TestCluster.running(1, 3);
    cluster.nodes().forEach(node -> node.slowLoops("log-disk"::equals, Duration.ofSeconds(2)));

    cluster.simulation.runFor(MINUTE);

    assertThat(cluster.elections).isEqualTo(1);
    assertThat(cluster.committed).hasSizeGreaterThan(500);
  }

  @Test
  void slowDisksStillElectALeader() {
    for (int seed = 0; seed < 50; seed++) {
      var cluster = TestCluster.running(seed, 3);
      cluster.followers().getFirst().slowLoops("log-disk"::equals, SECOND);

      cluster.leader().crash();

      cluster.awaitCommit(Duration.ofSeconds(10));
    }
  }

  @Test
  void aStallOfTheWholeMachineCausesNoElection() {
    var cluster = TestCluster.running(2, 3);
    for (int stall = 0; stall < 20; stall++) {
      cluster.nodes().forEach(SimulatedNode::pause);
      cluster.simulation.runFor(SECOND);
      cluster.nodes().forEach(SimulatedNode::resume);
      cluster.awaitHealth(SECOND);
    }
    assertThat(cluster.elections).isEqualTo(1);
  }

  @Test
  void aFollowerThatWasCutOffCatchesUpFromASnapshotAndDeposesNobody() {
    var cluster = TestCluster.running(3, 3);
    cluster.simulation.network().isolate(List.of(cluster.followers().getFirst().id()));
    cluster.simulation.runFor(MINUTE);

    cluster.simulation.network().heal();

    cluster.awaitHealth(SECOND);
    assertThat(cluster.elections).isEqualTo(1);
  }

  @Test
  void theVoterWithTheBestLogWinsThoughItsTermIsOld() {
    var cluster = TestCluster.running(6, 3);
    var network = cluster.simulation.network();
    SimulatedNode first = cluster.leader();
    SimulatedNode behind = cluster.followers().getFirst();
    SimulatedNode second = cluster.followers().getLast();
    network.dropIf(sent ->
        sent.to().equals(behind.id())
            && (sent.message() instanceof VoterMessage.Append
                || sent.message() instanceof VoterMessage.Install));
    cluster.simulation.runFor(SECOND);
    network.isolate(List.of(first.id()));
    // Each term that the second wins and cannot use raises the term of the one behind.
    cluster.simulation.runFor(SECOND.multipliedBy(5));

    second.crash();
    network.heal();

    cluster.awaitHealth(SECOND.multipliedBy(2));
  }

  @Test
  void aBurstFarBeyondTheWindowIsAppliedWhole() {
    var cluster = TestCluster.running(4, 3);
    for (int record = 0; record < 5000; record++) {
      cluster.appendOn(cluster.leader());
    }

    cluster.awaitCommit(SECOND);

    assertThat(cluster.committed).hasSizeGreaterThan(5000).isSorted();
  }

  @Test
  void aVoterWithAFailingDiskSaysSoAcknowledgesNothingAndRecovers() {
    var cluster = TestCluster.running(5, 3);
    SimulatedNode failing = cluster.followers().getFirst();
    SimulatedNode other = cluster.followers().getLast();
    failing.disk().failSyncs(true);
    cluster.simulation.runFor(SECOND);
    assertThat(cluster.log(failing).waitingFor()).startsWith("its disk to work again: cannot sync");

    other.crash();
    cluster.simulation.runFor(Duration.ofMillis(10));
    assertThat(cluster.commitsWithin(MINUTE)).isFalse();

    failing.disk().failSyncs(false);
    cluster.awaitHealth(SECOND.multipliedBy(2));
    assertThat(cluster.log(failing).waitingFor()).isEmpty();
  }
}
