package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a cluster with groups, what passes by itself starts no generation and moves no lead. */
class FalseFailuresTest {
  private final Payments payments = new Payments(new Shape(19, 32, 4, 2));

  @Test
  void aGroupThatMissesABarrierGetsItAgain() {
    long before = generation();
    for (int payment = 0; payment < 10; payment++) {
      AtomicBoolean lost = loseOneRelayed(ToWorker.Barrier.class::isInstance);
      assertThat(payments.pay(0, 2 + payment)).isTrue();
      assertThat(lost).isTrue();
    }
    assertThat(generation()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600})
  void aGroupThatMissesAGenerationGetsItAgain(int afterMillis) {
    payments.simulation.runFor(Duration.ofMillis(afterMillis));
    long before = generation();
    AtomicBoolean lost = loseOneRelayed(ToWorker.Assign.class::isInstance);
    payments.kill(17);
    assertThat(payments.pay(0, 3)).isTrue();
    assertThat(lost).isTrue();
    assertThat(generation()).isEqualTo(before + 1);
  }

  @Test
  void aLeaderThatStandsStillForASecondKeepsTheLead() {
    long before = generation();
    int leader = payments.nodesWhere("is_leader")[0];
    payments.node(leader).pause();
    payments.simulation.runFor(Duration.ofSeconds(1));
    payments.node(leader).resume();
    assertThat(payments.pay(0, 1)).isTrue();
    assertThat(payments.nodesWhere("is_leader")).containsExactly(leader);
    assertThat(generation()).isEqualTo(before);
  }

  @Test
  void workersReportThroughTheirRelaysHoweverRareCommitsAre() {
    assertThat(payments.pay(0, 1)).isTrue();
    payments.simulation.runFor(Duration.ofSeconds(3));
    AtomicInteger direct = new AtomicInteger();
    payments
        .simulation
        .network()
        .dropIf(sent -> {
          if (sent.channel() == Channel.COORDINATOR
              && sent.message() instanceof ToCoordinator.WorkerStatus) {
            direct.incrementAndGet();
          }
          return false;
        });
    payments.simulation.runFor(Duration.ofSeconds(10));
    assertThat(direct).hasValue(0);
  }

  private AtomicBoolean loseOneRelayed(Predicate<ToWorker> kind) {
    AtomicBoolean lost = new AtomicBoolean();
    payments
        .simulation
        .network()
        .dropIf(sent ->
            sent.message() instanceof ToWorker.Relay relay
                && kind.test(relay.message().unpack(ToWorker.class))
                && !lost.getAndSet(true));
    return lost;
  }

  private long generation() {
    return Long.parseLong(
        payments
            .query("SELECT value FROM tidemark.decisions WHERE name = 'generation'")
            .getFirst());
  }
}
