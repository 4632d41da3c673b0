package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetWaitTest {
  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final String source = Collections.min(bank.logs.keySet());
  private final EventLog log = bank.logs.get(source);
  private final Session session;

  OffsetWaitTest() {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
    simulation.runFor(Duration.ofSeconds(2));
    session = cluster.sessionOn(simulation.nodes().getFirst());
    Bank.SCHEMA.forEach(sql -> assertThat(settled(session.define(sql))).isCompleted());
  }

  @Test
  void anOffsetCountsUnlessItsTopicHasBeenCreatedAgain() {
    while (log.ends()[0] == 0) {
      log.append(simulation.random(), 0);
    }
    assertThat(settled(waitFor(0))).isCompleted();

    log.setReachable(false);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(settled(waitFor(0)).exceptionNow()).hasMessageContaining("cannot be reached");

    log.setReachable(true);

    simulation.nodes().getFirst().jumpWallClock(Duration.ofHours(1));
    simulation.nodes().get(1).jumpWallClock(Duration.ofHours(-1));
    simulation.runFor(Duration.ofSeconds(30));
    CompletableFuture<Void> wait = waitFor(0);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(wait).isCompleted();

    log.setReachable(false);
    simulation.runFor(Duration.ofSeconds(2));
    log.setIdentity("another");
    log.setReachable(true);
    assertThat(settled(session.latest().thenAccept(_ -> {}))).isCompleted();
    assertThat(settled(waitFor(0))).isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTopicThatWasCreatedAgainJustNowHasNoneOfTheOldOffsets(boolean paused) {
    log.append(0, 1, 2, 3);
    assertThat(settled(waitFor(0))).isCompleted();
    if (paused) {
      assertThat(settled(session.define("ALTER SOURCE " + source + " PAUSE"))).isCompleted();
      log.append(0, 1, 2, 3);
      simulation.runFor(Duration.ofSeconds(2));
    }

    log.setIdentity("another");
    assertThat(settled(waitFor(0))).isCompletedExceptionally();
  }

  @Test
  void theOldTopicsLastEventsAreNoSignThatItIsStillThere() {
    for (int step = 0; step < 100; step++) {
      log.append(0, 1, 2, 3);
      simulation.runFor(Duration.ofMillis(10));
    }

    log.setIdentity("another");
    assertThat(settled(waitFor(0))).isCompletedExceptionally();
  }

  @Test
  void norIsAnEventOfItThatArrivesDuringTheCall() {
    log.append(0, 1, 2, 3);
    assertThat(settled(waitFor(0))).isCompleted();
    log.append(0, 1, 2, 3);
    simulation.runFor(Duration.ofMillis(20));

    log.setIdentity("another");
    CompletableFuture<Void> wait = waitFor(log.ends()[0] - 1);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(wait).isCompletedExceptionally();
  }

  @Test
  void aWaitEndsThoughTheLeadersClockFallsMeanwhile() {
    log.append(0, 1, 2, 3);
    assertThat(settled(waitFor(0))).isCompleted();
    log.setReachable(false);
    CompletableFuture<Void> wait = waitFor(0);
    simulation.runFor(Duration.ofSeconds(1));

    simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofHours(-1)));
    log.setReachable(true);
    assertThat(settled(wait)).isCompleted();
  }

  @Test
  void theLaterWaitsOfAStatementTakeNoTimeOfTheirOwn() {
    log.append(0, 1, 2, 3);
    assertThat(settled(waitFor(0))).isCompleted();

    var first = waitFor(0);
    var later = session.cluster().waitForOffset(source, 0, 0, Duration.ofSeconds(1));

    assertThat(settled(later)).isCompleted();
    assertThat(first).isNotDone();
  }

  @Test
  void aWaitStaysWithItsSourceWhenAnotherTakesItsName() {
    String other = Collections.max(bank.logs.keySet());
    bank.logs.get(other).append(0, 1, 2, 3);
    CompletableFuture<Void> wait = waitFor(0);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(settled(session.define("ALTER SOURCE %s RENAME TO former".formatted(source))))
        .isCompleted();
    assertThat(settled(session.define("ALTER SOURCE %s RENAME TO %s".formatted(other, source))))
        .isCompleted();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(wait).isNotDone();

    log.append(0, 1, 2, 3);
    assertThat(settled(wait)).isCompleted();
  }

  private CompletableFuture<Void> waitFor(long offset) {
    return session.cluster().waitForOffset(source, 0, offset, Duration.ZERO);
  }

  private CompletableFuture<Void> settled(CompletableFuture<Void> future) {
    simulation.await("a statement", Duration.ofMinutes(1), future::isDone);
    return future;
  }
}
