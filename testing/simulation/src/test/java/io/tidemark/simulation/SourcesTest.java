package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How sources advance together, and what the tables then say about their freshness. */
class SourcesTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final EventLog wires = bank.logs.get("wires");
  private final EventLog cheques = bank.logs.get("cheques");
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);

  SourcesTest() {
    simulation.runFor(Duration.ofSeconds(2));
    Bank.SCHEMA.forEach(sql -> await(session().define(sql)));
  }

  @Test
  void aQuietSourceDoesNotRunAheadOfABusyOneThroughABacklog() {
    simulation.nodes().forEach(SimulatedNode::kill);
    simulation.runFor(Duration.ofMinutes(10));
    for (int second = 10; second < 600; second++) {
      long millis = START_MILLIS + second * 1000L;
      cheques.append(simulation.random(), millis);
      IntStream.range(0, 50).forEach(_ -> wires.append(simulation.random(), millis));
    }
    simulation.nodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(1));

    // Uncut, the cheques would be done in a second, with more than eight minutes of wires unread.
    List<Long> leads = new ArrayList<>();
    for (List<String> offsets = offsets();
        bank.oldestUnread(offsets, "wires") < Long.MAX_VALUE;
        offsets = offsets()) {
      leads.add(
          Math.min(bank.oldestUnread(offsets, "cheques"), START_MILLIS + 600_000)
              - bank.oldestUnread(offsets, "wires"));
      assertThat(simulation.now()).isLessThan(Duration.ofMinutes(11));
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(leads)
        .hasSizeGreaterThan(20)
        .allSatisfy(millis -> assertThat(millis).isLessThan(70_000));
  }

  @Test
  void anUnreachableSourceHoldsNoOtherBackAndCountsAsStale() {
    cheques.append(simulation.random(), START_MILLIS);
    cheques.setReachable(false);
    simulation.runFor(Duration.ofSeconds(10));
    wires.append(simulation.random(), START_MILLIS + simulation.now().toMillis());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(bank.oldestUnread(offsets(), "wires")).isEqualTo(Long.MAX_VALUE);
    assertThat(staleness("wires")).isLessThan(Duration.ofSeconds(1));
    assertThat(staleness("balances")).isGreaterThan(Duration.ofSeconds(10));

    cheques.setReachable(true);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(staleness("balances")).isLessThan(Duration.ofSeconds(1));
  }

  private Duration staleness(String relation) {
    Snapshot snapshot = await(session().latest());
    return snapshot.staleness(snapshot.catalog().find(relation).orElseThrow().id());
  }

  private List<String> offsets() {
    return await(
        session().latest().thenCompose(snapshot -> session().query(Bank.OFFSETS, snapshot)));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", PATIENCE, operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
