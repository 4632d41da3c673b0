package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.router.Snapshot;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Few cheques must not run ahead of many wires. {@link AlignmentTest} looks at the answers that are
 * served, and this at the offsets, which also decide how much state a backlog takes.
 */
class BacklogOffsetsTest {
  private static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int BUSY_SECONDS = 30;

  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final EventLog wires = bank.logs.get("wires");
  private final EventLog cheques = bank.logs.get("cheques");
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
  private long lastMillis;

  BacklogOffsetsTest() {
    simulation.runFor(Duration.ofSeconds(2));
    Bank.SCHEMA.forEach(this::define);
    simulation.runFor(Duration.ofSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, 0, HOUR_MILLIS})
  void afterAPauseOfAllNodes(long producersLeadMillis) {
    wires.append(simulation.random(), nowMillis() + producersLeadMillis);
    simulation.runFor(Duration.ofMillis(700));
    simulation.nodes().forEach(SimulatedNode::pause);
    passBusySeconds(producersLeadMillis);
    simulation.nodes().forEach(SimulatedNode::resume);
    assertReadTogetherOrRefused();
  }

  @Test
  void afterAnOutageFromWhichTheLightSourceIsBackFirst() {
    wires.setReachable(false);
    cheques.setReachable(false);
    passBusySeconds(0);
    cheques.setReachable(true);
    simulation.runFor(Duration.ofSeconds(1));
    wires.setReachable(true);
    assertReadTogetherOrRefused();
  }

  @Test
  void afterAResumeOverBackdatedRecords() {
    define("ALTER SOURCE wires PAUSE");
    define("ALTER SOURCE cheques PAUSE");
    simulation.runFor(Duration.ofSeconds(2));
    passBusySeconds(-HOUR_MILLIS);
    var _ = session().define("ALTER SOURCE wires RESUME");
    simulation.runFor(Duration.ofMillis(20));
    define("ALTER SOURCE cheques RESUME");
    assertReadTogether();
  }

  @Test
  void afterAQuietMonth() {
    simulation.nodes().forEach(SimulatedNode::kill);
    for (int hours = 720; hours > 1; hours--) {
      wires.append(simulation.random(), nowMillis() - hours * HOUR_MILLIS);
      cheques.append(simulation.random(), nowMillis() - hours * HOUR_MILLIS + HOUR_MILLIS / 2);
    }
    passBusySeconds(0);
    simulation.nodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(1));
    assertReadTogether();
  }

  @Test
  void norMayALightPartitionOfTheWiresRunAheadOfTheCheques() {
    simulation.nodes().forEach(SimulatedNode::kill);
    simulation.runFor(Duration.ofSeconds(BUSY_SECONDS));
    lastMillis = nowMillis();
    for (int ago = 600; ago >= 0; ago--) {
      long millis = lastMillis - ago * 1000L;
      cheques.append(0, millis, 1, 2, 3L);
      wires.append(1, millis, 2, 1, 3L);
      IntStream.range(0, ago < BUSY_SECONDS ? 2000 : 1)
          .forEach(_ -> wires.append(0, millis, 3, 4, 5L));
    }
    simulation.nodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(1));

    Duration deadline = simulation.now().plusSeconds(60);
    long chequesMillis;
    do {
      simulation.runFor(Duration.ofMillis(100));
      List<String> offsets = offsets();
      List<String> light = offsets.stream().filter(row -> row.startsWith("wires 1 ")).toList();
      chequesMillis = bank.oldestUnread(offsets, "cheques");
      assertThat(Math.min(lastMillis, bank.oldestUnread(light, "wires")) - chequesMillis)
          .isLessThan(12_000);
      assertThat(simulation.now()).isLessThan(deadline);
    } while (chequesMillis < lastMillis - BUSY_SECONDS * 1000 / 2);
  }

  private void passBusySeconds(long leadMillis) {
    for (int ago = BUSY_SECONDS - 1; ago >= 0; ago--) {
      simulation.runFor(Duration.ofSeconds(1));
      long millis = nowMillis() + leadMillis;
      lastMillis = millis;
      if (ago % 5 == 4) {
        cheques.append(simulation.random(), millis);
      }
      IntStream.range(0, 2000).forEach(_ -> wires.append(simulation.random(), millis));
    }
  }

  private void assertReadTogether() {
    assertReadTogetherUnless(_ -> false);
  }

  /** The cheques can all be read before the leader knows of the backlog. */
  private void assertReadTogetherOrRefused() {
    assertReadTogetherUnless(epoch -> {
      RelationId balances = epoch.catalog().find("balances").orElseThrow().id();
      return RelationStatus.all(Skewed.class, epoch.errors())
          .anyMatch(status -> status.view().equals(balances));
    });
  }

  /** Three workers may each be left 4,096 events behind, which are six seconds' wires. */
  private void assertReadTogetherUnless(Predicate<Snapshot> isExcused) {
    Duration deadline = simulation.now().plusSeconds(60);
    long wiresMillis;
    do {
      simulation.runFor(Duration.ofMillis(100));
      Snapshot epoch = await(session().latest());
      List<String> offsets = await(session().query(Bank.OFFSETS, epoch));
      wiresMillis = bank.oldestUnread(offsets, "wires");
      long chequesMillis = Math.min(lastMillis, bank.oldestUnread(offsets, "cheques"));
      if (!isExcused.test(epoch)) {
        assertThat(chequesMillis - Math.max(wiresMillis, lastMillis - BUSY_SECONDS * 1000))
            .isLessThan(12_000);
      }
      assertThat(simulation.now()).isLessThan(deadline);
    } while (wiresMillis < lastMillis - BUSY_SECONDS * 1000 / 2);
  }

  private long nowMillis() {
    return START_MILLIS + simulation.now().toMillis();
  }

  private void define(String sql) {
    await(session().define(sql));
  }

  private List<String> offsets() {
    return await(
        session().latest().thenCompose(snapshot -> session().query(Bank.OFFSETS, snapshot)));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofMinutes(2), operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
