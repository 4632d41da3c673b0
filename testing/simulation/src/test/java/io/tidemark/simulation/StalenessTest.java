package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StalenessTest {
  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();

  @ParameterizedTest
  @ValueSource(ints = {8, 3600})
  void aProofFromWhenTheClocksWereAheadDoesNotOutlastTheirRepair(int secondsAhead) {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
    simulation.runFor(Duration.ofSeconds(2));
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    await(session.define(Bank.SCHEMA.getFirst()));
    await(session.define("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires"));

    simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofSeconds(secondsAhead)));
    simulation.runFor(Duration.ofSeconds(3));
    await(session.define("ALTER SOURCE wires PAUSE"));
    simulation.runFor(Duration.ofMillis(500));
    bank.logs.get("wires").append(simulation.random(), 0);
    simulation.runFor(Duration.ofMillis(500));
    simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofSeconds(-secondsAhead)));

    for (int i = 0; i < 40; i++) {
      simulation.runFor(Duration.ofMillis(250));
      Snapshot epoch = await(session.latest());
      Duration staleness = epoch.staleness(epoch.catalog().find("seen").orElseThrow().id());
      assertThat(staleness).isGreaterThanOrEqualTo(Duration.ofMillis(250L * i));
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 1", "3600, 1", "3600, 3"})
  void anOutageCountsAlthoughClocksWereAheadBeforeIt(int secondsAhead, int wrongClocks) {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
    simulation.runFor(Duration.ofSeconds(2));
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    await(session.define(Bank.SCHEMA.getFirst()));
    await(session.define("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires"));
    var ahead = wrongClocks == 1 ? List.of(simulation.node(leader(session))) : simulation.nodes();

    ahead.forEach(node -> node.jumpWallClock(Duration.ofSeconds(secondsAhead)));
    simulation.runFor(Duration.ofSeconds(3));
    await(session.define("ALTER SOURCE wires PAUSE"));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.nodes().forEach(node -> node.kill());
    bank.logs.get("wires").append(simulation.random(), 0);
    ahead.forEach(node -> node.jumpWallClock(Duration.ofSeconds(-secondsAhead)));
    simulation.runFor(Duration.ofSeconds(45));
    simulation.nodes().forEach(node -> node.start());
    simulation.runFor(Duration.ofSeconds(10));

    Snapshot epoch = await(cluster.sessionOn(simulation.nodes().getFirst()).latest());
    assertThat(epoch.staleness(epoch.catalog().find("seen").orElseThrow().id()))
        .isGreaterThan(Duration.ofSeconds(53));
  }

  @Test
  void aGatewayThatStartsWithASlowClockDoesNotTakeAnOldEpochForNew() {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
    simulation.runFor(Duration.ofSeconds(2));
    var slow = simulation.nodes().getFirst();
    await(cluster.sessionOn(slow).define(Bank.SCHEMA.getFirst()));
    await(
        cluster
            .sessionOn(slow)
            .define("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires"));
    simulation.runFor(Duration.ofSeconds(1));
    long last = await(cluster.sessionOn(slow).latest()).epoch();

    simulation.nodes().forEach(node -> node.kill());
    slow.jumpWallClock(Duration.ofMinutes(-1));
    simulation.runFor(Duration.ofSeconds(30));
    simulation.nodes().forEach(node -> node.start());

    Snapshot epoch = await(cluster.sessionOn(slow).latest());
    assertThat(epoch.epoch()).isLessThanOrEqualTo(last + 1);
    assertThat(epoch.staleness(epoch.catalog().find("seen").orElseThrow().id()))
        .isGreaterThan(Duration.ofSeconds(30));
  }

  @Test
  void aLeaderWithoutAWorkerThatReachesNoSourceHandsOn() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation, new SimulatedCluster.Shape(7, 6, WorkerGroups.GROUPED_FROM, 2), bank.logs);
    simulation.runFor(Duration.ofSeconds(2));
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    await(session.define(Bank.SCHEMA.getFirst()));
    await(session.define("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires"));
    EventLog wires = bank.logs.get("wires");

    wires.cutOff(simulation.node(leader(session)).platform().clock());
    leadersUnderLoad(session, wires, 20);
    Snapshot epoch = await(session.latest());
    assertThat(epoch.staleness(epoch.catalog().find("seen").orElseThrow().id()))
        .isLessThan(Duration.ofSeconds(2));

    simulation.nodes().forEach(node -> wires.cutOff(node.platform().clock()));
    assertThat(leadersUnderLoad(session, wires, 60)).hasSize(2);
    assertThat(leadersUnderLoad(session, wires, 100)).hasSize(2);
  }

  @Test
  void aLeaderThatReachesOnlyOneOfTwoSourcesHandsOn() {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
    simulation.runFor(Duration.ofSeconds(2));
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    Bank.SCHEMA.subList(0, 3).forEach(sql -> await(session.define(sql)));
    EventLog wires = bank.logs.get("wires");

    wires.cutOff(simulation.node(leader(session)).platform().clock());

    assertThat(leadersUnderLoad(session, wires, 30)).hasSize(2);
    Snapshot epoch = await(session.latest());
    assertThat(epoch.staleness(epoch.catalog().find("balances").orElseThrow().id()))
        .isLessThan(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogShowsInEveryEpochAfterARollback(boolean leaderFails) {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
    simulation.runFor(Duration.ofSeconds(2));
    NodeId first = leader(cluster.sessionOn(simulation.nodes().getFirst()));
    var others = simulation.nodes().stream().filter(node -> !node.id().equals(first)).toList();
    Session session = cluster.sessionOn(others.getFirst());
    await(session.define(Bank.SCHEMA.getFirst()));
    await(session.define("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires"));
    Clock clock = others.getFirst().platform().clock();
    bank.logs.get("wires").append(0, clock.wallMillis(), 1, 2, 3L);
    simulation.runFor(Duration.ofSeconds(1));
    await(session.define("ALTER SOURCE wires PAUSE"));
    simulation.runFor(Duration.ofSeconds(1));
    // Their times lie past the last proof of freshness, as they do deep in a backlog.
    for (int event = 0; event < 1_000_000; event++) {
      bank.logs.get("wires").append(0, clock.wallMillis() + 5000, 1, 2, 3L);
    }
    simulation.runFor(Duration.ofMinutes(1));
    await(session.define("ALTER SOURCE wires RESUME"));
    simulation.runFor(Duration.ofSeconds(2));
    long epochBefore = session.cluster().newest().epoch();
    Set<Long> later = new HashSet<>();
    (leaderFails ? simulation.node(first) : others.getLast()).kill();
    for (int look = 0; look < 60; look++) {
      simulation.runFor(Duration.ofMillis(50));
      Snapshot epoch = await(session.latest());
      assertThat(epoch.staleness(epoch.catalog().find("seen").orElseThrow().id()))
          .isGreaterThan(Duration.ofMinutes(1));
      later.add(epoch.epoch());
      String lag = "SELECT value FROM tidemark.decisions WHERE name = 'lag_millis'";
      assertThat(await(session.query(lag, epoch))).allMatch(row -> Long.parseLong(row) > 60_000);
    }
    assertThat(later).filteredOn(epoch -> epoch > epochBefore).hasSizeGreaterThan(4);
  }

  /** Returns who led in the next seconds, in turn. */
  private List<NodeId> leadersUnderLoad(Session session, EventLog log, int seconds) {
    List<NodeId> leaders = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      log.append(simulation.random(), 0);
      simulation.runFor(Duration.ofSeconds(1));
      NodeId leader = leader(session);
      if (leaders.isEmpty() || !leaders.getLast().equals(leader)) {
        leaders.add(leader);
      }
    }
    return leaders;
  }

  private NodeId leader(Session session) {
    return new NodeId(
        await(
                session.query(
                    "SELECT name FROM tidemark.nodes WHERE is_leader", await(session.latest())))
            .getFirst());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("a statement", Duration.ofMinutes(1), future::isDone);
    return future.join();
  }
}
