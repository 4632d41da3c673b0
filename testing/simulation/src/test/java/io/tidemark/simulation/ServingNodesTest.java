package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.fakes.SimulatedNetwork;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.Timings;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Disk;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.worker.exchange.DataMessage;
import io.tidemark.worker.replicas.FeedMessage;
import io.tidemark.worker.replicas.ReplicaMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a serving node costs the workers, and what it keeps for its own clients. */
class ServingNodesTest {
  private static final String BALANCES = "SELECT * FROM balances";

  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Shape.small(4).withServing(1), bank.logs);
  private final SimulatedNode serving = simulation.nodes().getLast();
  private final List<SimulatedNetwork.Envelope> readsOfWorkers = new ArrayList<>();
  private Predicate<SimulatedNetwork.Envelope> lost = _ -> false;

  ServingNodesTest() {
    healNetwork();
    runFor(2);
    Bank.SCHEMA.forEach(sql -> await(gateway().define(sql)));
    produce();
    runFor(2);
  }

  private void healNetwork() {
    simulation.network().heal();
    simulation
        .network()
        .dropIf(sent -> {
          if (sent.from().equals(serving.id())
              && !sent.to().equals(serving.id())
              && sent.channel() == Channel.REQUEST
              && !(sent.message() instanceof ShardRequest.Write)) {
            readsOfWorkers.add(sent);
          }
          return lost.test(sent);
        });
  }

  @AfterEach
  void noReadWentToAWorker() {
    assertThat(readsOfWorkers).isEmpty();
  }

  @Test
  void aNodeWithoutDeltasRefusesSoonAndCatchesUpByItself() {
    lost = this::feedsServingNode;
    runFor(2);
    Duration asked = simulation.now();

    assertFails(served().latest(), SqlState.CANNOT_CONNECT_NOW);

    assertThat(simulation.now().minus(asked))
        .isBetween(Duration.ofSeconds(1), Duration.ofMillis(1300));
    assertThat(
            rows(
                gateway(),
                "SELECT roles, state, copies_in_sync FROM tidemark.nodes WHERE state <> 'up'"))
        .containsExactly("serving catching up 0");
    lost = _ -> false;
    assertCatchesUp();
  }

  @Test
  void aNodeWithoutDeltasConfirmsDefinitionsUnlessItIsCutOff() {
    lost = this::feedsServingNode;
    await(gateway().define(Bank.LATE_VIEW));
    assertThat(await(definitionsWithoutRows()).find("payers")).isPresent();

    simulation.network().isolate(List.of(serving.id()));
    assertFails(definitionsWithoutRows(), SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void aTransactionKeepsItsEpochOnlyOnTheNodeAndThroughCatchingUp() {
    await(served().define(Bank.LATE_VIEW));
    Snapshot held = await(served().latest());
    try (Snapshot.Hold _ = held.hold()) {
      List<String> payers = await(served().query("SELECT * FROM payers", held));
      List<String> balances = await(served().query(BALANCES, held));
      simulation.network().isolate(List.of(serving.id()));
      await(gateway().define("DROP MATERIALIZED VIEW payers"));
      runFor(6);
      assertThat(rows(gateway(), "SELECT * FROM tidemark.pins")).isEmpty();
      healNetwork();
      assertCatchesUp();

      assertThat(rows(gateway(), "SELECT * FROM tidemark.pins")).isEmpty();
      // Other texts, so that no cached result can answer.
      assertThat(
              await(
                  served()
                      .query("SELECT * FROM payers WHERE account IN " + accounts(payers), held)))
          .isNotEmpty()
          .isEqualTo(payers);
      assertThat(await(served().query(BALANCES + " WHERE account IN " + accounts(balances), held)))
          .isEqualTo(balances);
      assertFails(served().pin(held), SqlState.SNAPSHOT_TOO_OLD);
    }
  }

  @Test
  void aPinFromBeforeItsDiskWasLostCanBeRead() {
    Snapshot pinned = await(served().latest());
    await(served().pin(pinned));
    List<String> balances = await(served().query(BALANCES, pinned));
    serving.crash();
    serving.disk().wipe();
    runFor(5);
    serving.start();
    assertCatchesUp();

    assertThat(await(served().query(BALANCES, await(served().cluster().pinned(pinned.epoch())))))
        .isEqualTo(balances);
  }

  @Test
  void workersStopSendingToAPausedNodeAndNothingRollsBack() {
    Set<Long> generations = new HashSet<>();
    List<Duration> fed = new ArrayList<>();
    lost =
        sent -> {
          if (sent.message() instanceof DataMessage data) {
            generations.add(data.stamp().generation());
          } else if (feedsServingNode(sent)) {
            fed.add(simulation.now());
          }
          return false;
        };
    Duration paused = simulation.now();
    serving.pause();
    runFor(10);

    assertThat(generations).hasSize(1);
    assertThat(fed.getLast()).isLessThan(paused.plusMillis(3200));
    serving.resume();
    assertCatchesUp();
  }

  @Test
  void aWorkerThatCannotReachItIsPassedOver() {
    simulation.network().cut(simulation.nodes().get(3).id(), serving.id());
    runFor(6);

    assertNeedsNoTransferFor(5);
  }

  @Test
  void movingWorkLeavesNoGapInItsFeedThoughItHearsOfThatLate() {
    simulation
        .network()
        .delay(
            sent -> Duration.ofMillis(sent.message() instanceof FeedMessage.Subscribe ? 150 : 0));
    var drained =
        gateway()
            .cluster()
            .administer(NodeVerb.DRAIN_NODES.name(), List.of(simulation.nodes().get(3).id()));

    assertNeedsNoTransferFor(20);
    assertThat(drained).isCompleted();
  }

  @Test
  void itsReplicasDoNotStandInForLostOnes() {
    List<SimulatedNode> workers = simulation.nodes().subList(0, 4);
    workers.forEach(SimulatedNode::kill);
    runFor(1);
    long epoch = served().cluster().newest().epoch();
    for (SimulatedNode worker : workers) {
      Disk shards = worker.disk().root().folder("shards");
      shards.list().forEach(shards::delete);
      worker.start();
    }
    runFor(40);

    assertThat(await(gateway().latest()).epoch())
        .isBetween(epoch, epoch + Timings.EPOCHS_IN_FLIGHT);
    assertThat(serving.disk().root().folder("shards").list()).isEmpty();
  }

  @Test
  void itIsNeitherBackedUpNorMadeACoordinator() {
    assertFails(
        await(served().latest()).backupPage(0, new byte[0]), SqlState.FEATURE_NOT_SUPPORTED);
    assertFails(
        gateway().cluster().administer(NodeVerb.SET_COORDINATORS.name(), List.of(serving.id())),
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
  }

  private CompletableFuture<Catalog> definitionsWithoutRows() {
    CompletableFuture<Catalog> result = new CompletableFuture<>();
    Cluster client = served().cluster();
    client.confirm(
        Runnable::run,
        new Cluster.Confirmation() {
          @Override
          public void awaitsRows() {
            result.complete(client.newest().catalog());
          }

          @Override
          public void confirmed(Snapshot snapshot) {
            result.completeExceptionally(new AssertionError("it has the rows"));
          }

          @Override
          public void failed(SqlException cause) {
            result.completeExceptionally(cause);
          }
        });
    return result;
  }

  private void assertNeedsNoTransferFor(int seconds) {
    List<SimulatedNetwork.Envelope> transfers = new ArrayList<>();
    lost =
        sent -> {
          if (sent.from().equals(serving.id()) && sent.message() instanceof ReplicaMessage.Begin) {
            transfers.add(sent);
          }
          return false;
        };
    runFor(seconds);
    assertThat(transfers).isEmpty();
    assertCatchesUp();
  }

  private void assertCatchesUp() {
    runFor(4);
    Snapshot epoch = await(served().latest());
    await(served().pin(epoch));
    assertThat(await(served().query(BALANCES, epoch)))
        .isNotEmpty()
        .isEqualTo(
            await(gateway().query(BALANCES, await(gateway().cluster().pinned(epoch.epoch())))));
    await(gateway().cluster().release(epoch.epoch()));
    runFor(3);
  }

  private void assertFails(CompletableFuture<?> operation, SqlState state) {
    assertThatThrownBy(() -> await(operation))
        .cause()
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  private static String accounts(List<String> rows) {
    return rows.stream()
        .map(row -> row.substring(0, row.indexOf(' ')))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private boolean feedsServingNode(SimulatedNetwork.Envelope sent) {
    return sent.to().equals(serving.id())
        && (sent.channel() == Channel.FEED || sent.channel() == Channel.COPY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT payer, count(*) AS n FROM wires GROUP BY payer ORDER BY n DESC, payer LIMIT 900",
        "SELECT n, count(*) FROM (SELECT payer, count(*) AS n FROM wires GROUP BY payer) s GROUP BY n"
      })
  void aReplacementThatEndsAtAnOperatorWhichItKeepsHasItsRows(String before) {
    await(gateway().define("CREATE MATERIALIZED VIEW paid AS " + before));
    bank.logs.get("wires").expireAll();
    await(
        gateway()
            .define(
                "CREATE OR REPLACE MATERIALIZED VIEW paid AS SELECT payer, count(*) AS n FROM wires GROUP BY payer"));
    runFor(2);
    bank.logs.get("wires").stallReaders(true);
    runFor(1);

    for (String sql : List.of("SELECT * FROM paid", "SELECT * FROM paid WHERE payer = 0")) {
      assertThat(rows(served(), sql)).isNotEmpty().isEqualTo(rows(gateway(), sql));
    }
  }

  @Test
  void aReplacementWhoseColumnsCanFailThereIsRefusedAndNotFoundEmpty() {
    String paid =
        "MATERIALIZED VIEW paid AS SELECT payer, 6 / count(*) AS n FROM wires GROUP BY payer";
    await(gateway().define("CREATE " + paid + " ORDER BY n, payer LIMIT 900"));
    await(gateway().define("CREATE OR REPLACE " + paid));

    assertThat(rows(gateway(), "SELECT * FROM paid")).isNotEmpty();
    assertThatThrownBy(() -> rows(served(), "SELECT * FROM paid"))
        .hasMessageContaining("connect to another gateway");
  }

  private void produce() {
    long millis = Instant.parse("2026-01-01T00:00:00Z").plus(simulation.now()).toEpochMilli();
    bank.logs.values().forEach(log -> log.append(simulation.random(), millis));
    simulation.schedule(Duration.ofMillis(100), this::produce);
  }

  private List<String> rows(Session session, String sql) {
    return await(session.query(sql, await(session.latest())));
  }

  private void runFor(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  @CanIgnoreReturnValue
  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofMinutes(1), operation::isDone);
    return operation.join();
  }

  private Session gateway() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }

  private Session served() {
    return cluster.sessionOn(serving);
  }
}
