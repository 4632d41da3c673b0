package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults after which commits must resume within 30 s, although every heartbeat may be on time. */
class StallsTest {
  private static final Shape GROUPED = new Shape(23, 40, 4, 2);
  private static final Shape SEPARATE_COORDINATORS = new Shape(9, 6, WorkerGroups.GROUPED_FROM, 2);

  @Test
  void aRelayThatCannotReceiveIsReplaced() {
    Payments payments = new Payments(GROUPED);
    NodeId relay = payments.node(3).id();

    payments.simulation.network().dropIf(envelope -> envelope.to().equals(relay));

    assertThat(payments.pay(0, 3)).isTrue();
  }

  @Test
  void aWorkerThatNobodyReachesIsNotReadyAndOneAtRestIs() {
    Payments payments = new Payments(SEPARATE_COORDINATORS);
    NodeId deaf = payments.node(3).id();

    payments.simulation.network().dropIf(envelope -> envelope.to().equals(deaf));
    payments.simulation.runFor(Duration.ofSeconds(60));
    assertThat(payments.node(3).isReady()).isFalse();
    assertThat(payments.node(4).isReady()).isTrue();

    payments.simulation.network().heal();
    assertThat(payments.simulation.runUntil(payments.node(3)::isReady, Duration.ofSeconds(60)))
        .isTrue();
  }

  @Test
  void aWorkerWithoutAStoreIsNotMadeARelay() {
    Payments payments = new Payments(GROUPED);
    payments.kill(3);
    payments.simulation.runFor(Duration.ofSeconds(30));
    payments.disk(3).failSyncs(true);
    payments.start(3);
    payments.simulation.runFor(Duration.ofSeconds(5));
    assertThat(payments.nodesWhere("state = 'faulty'")).containsExactly(3);
    int leader = payments.nodesWhere("is_leader")[0];
    Duration killed = payments.simulation.now();

    payments.kill(leader);

    assertThat(payments.pay((leader + 1) % 3, 3)).isTrue();
    assertThat(payments.simulation.now().minus(killed)).isLessThan(Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatIsCutOffFromTheWorkersAloneHandsOn(boolean hearsThem) {
    Payments payments = new Payments(SEPARATE_COORDINATORS);
    int leader = payments.nodesWhere("is_leader")[0];

    for (int worker = 3; worker < 9; worker++) {
      payments.simulation.network().cut(payments.node(leader).id(), payments.node(worker).id());
      if (!hearsThem) {
        payments.simulation.network().cut(payments.node(worker).id(), payments.node(leader).id());
      }
    }

    assertThat(payments.pay((leader + 1) % 3, 3)).isTrue();
  }

  @Test
  void aLongCutBetweenWorkersDoesNotOutlastItsRepair() {
    Payments payments = new Payments(SEPARATE_COORDINATORS);
    List<NodeId> workers = IntStream.range(3, 9).mapToObj(n -> payments.node(n).id()).toList();
    payments
        .simulation
        .network()
        .dropIf(envelope -> workers.contains(envelope.from()) && workers.contains(envelope.to()));
    payments.simulation.runFor(Duration.ofSeconds(150));

    payments.simulation.network().heal();

    assertThat(payments.pay(0, 1)).isTrue();
  }

  @Test
  void commitsGoOnWhileTwoOfThreeMachinesCannotReachEachOther() {
    Payments payments = new Payments(new Shape(12, 12, WorkerGroups.GROUPED_FROM, 3));
    for (int one = 3; one < 6; one++) {
      for (int other = 6; other < 9; other++) {
        payments.simulation.network().cut(payments.node(one).id(), payments.node(other).id());
        payments.simulation.network().cut(payments.node(other).id(), payments.node(one).id());
      }
    }

    for (int round = 0; round < 20; round++) {
      assertThat(payments.pay(0, 1)).isTrue();
      payments.simulation.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void aHandOverThatLosesAReplicaBeforeTheFirstBarrierEnds() {
    for (int paused = 0; paused < 2; paused++) {
      Payments payments = new Payments(new Shape(9, 1, WorkerGroups.GROUPED_FROM, 2));
      int leading = payments.nodesWhere("shards_led > 0")[0];
      int following = payments.nodesWhere("shards_led = 0 AND copies_in_sync > 0")[paused];

      payments.kill(leading);
      payments.node(following).pause();
      var _ = payments.order(NodeVerb.SET_COORDINATORS, 0);
      payments.simulation.runFor(Duration.ofSeconds(4));
      payments.node(following).resume();
      payments.start(leading);

      assertThat(payments.pay(0, 1)).isTrue();
    }
  }

  @Test
  void aCoordinatorThatHasLostItsDiskIsFoundWithoutALeader() {
    Payments payments = new Payments(Shape.small(4).withCoordinators(1));
    assertThat(payments.administer(NodeVerb.SET_COORDINATORS, 1, 2, 3)).isCompleted();
    assertThat(payments.pay(1, 1)).isTrue();
    payments.kill(0, 1, 2, 3);
    payments.disk(1).wipe();

    payments.giveUp(0);
    payments.start(1, 2, 3);

    assertThat(payments.pay(2, 1)).isTrue();
  }

  @Test
  void ofTwoDrainsAtOnceThatWouldLeaveTooFewWorkersOneIsRefused() {
    Payments payments = new Payments(Shape.small(4));

    List<CompletableFuture<?>> drains =
        List.of(payments.order(NodeVerb.DRAIN_NODES, 2), payments.order(NodeVerb.DRAIN_NODES, 3));
    payments.simulation.runFor(Duration.ofSeconds(30));

    assertThat(drains)
        .extracting(CompletableFuture::state)
        .containsExactlyInAnyOrder(Future.State.SUCCESS, Future.State.FAILED);
  }
}
