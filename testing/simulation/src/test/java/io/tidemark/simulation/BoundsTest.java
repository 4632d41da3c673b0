package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What stays bounded while a fault or a greedy client lasts. */
@Tag("slow")
class BoundsTest {
  private static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final String BALANCES = "SELECT account, balance FROM balances";
  private static final String UPDATE_PAGE =
      "UPDATE pages SET body = repeat(md5(body), 31) WHERE id = $1";

  private final Simulation simulation = new Simulation(Long.getLong("firstSeed", 1));
  private final Bank bank = new Bank();
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 4, bank.logs);

  BoundsTest() {
    simulation.runFor(Duration.ofSeconds(3));
    Bank.SCHEMA.forEach(sql -> await(session().define(sql)));
  }

  /** Node 2 is also a coordinator, and node 3 is not. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aNodeThatIsDeafForMinutesKeepsItsTransactionButNotTheFloor(int index) {
    SimulatedNode deaf = simulation.nodes().get(index);
    Session cutOff = cluster.sessionOn(deaf);
    underLoad(Duration.ofSeconds(3));
    Snapshot open = await(cutOff.latest());
    try (Snapshot.Hold _ = open.hold()) {
      List<String> before = await(cutOff.query(BALANCES, open));
      simulation.nodes().stream()
          .filter(node -> !node.equals(deaf))
          .forEach(node -> simulation.network().cut(node.id(), deaf.id()));

      underLoad(Duration.ofSeconds(60));
      Snapshot unheld = await(session().latest());
      long earlyBytes = recentVersionBytes();
      for (int i = 0; i < 12; i++) {
        underLoad(Duration.ofSeconds(10));
        assertThat(staleness("balances")).isLessThan(Duration.ofSeconds(2));
        assertThat(recentVersionBytes()).isLessThan(2 * earlyBytes);
      }
      // A confirmation that is on its way to the deaf node may name an epoch this old.
      Snapshot recent = await(session().latest());
      underLoad(Duration.ofMillis(3500));
      assertThat(await(session().query(BALANCES, recent))).isNotEmpty();
      assertFails(() -> await(session().query(BALANCES, unheld)), SqlState.SNAPSHOT_TOO_OLD);

      simulation.network().heal();
      underLoad(Duration.ofSeconds(10));
      assertThat(await(cutOff.query(BALANCES, open))).isEqualTo(before);
    }
  }

  @Test
  void pinsPastTheLimitAreRefusedUntilOneIsReleased() {
    List<Snapshot> pins = new ArrayList<>();
    while (pins.size() < 128) {
      underLoad(Duration.ofMillis(400));
      pins.add(pin());
    }
    underLoad(Duration.ofMillis(400));

    assertFails(this::pin, SqlState.INSUFFICIENT_RESOURCES);
    await(session().pin(pins.getLast()));
    await(session().cluster().release(pins.getFirst().epoch()));
    assertThat(pin().epoch()).isGreaterThan(pins.getLast().epoch());
  }

  /** The disks fill either by the view's own growth, or all at once by another program. */
  @ParameterizedTest
  @ValueSource(ints = {3 << 20, 0})
  void aViewThatFillsTheDisksCanBeDroppedAndTheOthersGoOn(int roomBytes) {
    for (SimulatedNode node : simulation.nodes()) {
      node.keepDiskReserve(1 << 20);
      node.restart();
    }
    simulation.runFor(Duration.ofSeconds(10));
    await(
        session()
            .define(
                """
                CREATE MATERIALIZED VIEW hog AS
                SELECT payer, payee, amount, max(repeat(md5(amount::text), 20)) FROM wires GROUP BY 1, 2, 3\
                """));
    underLoad(Duration.ofSeconds(30));
    simulation
        .nodes()
        .forEach(node -> node.disk().setCapacity(node.disk().usedBytes() + roomBytes));

    underLoad(Duration.ofSeconds(90));
    assertThat(staleness("balances")).isGreaterThan(Duration.ofSeconds(10));
    await(session().define("DROP MATERIALIZED VIEW hog"));

    underLoad(Duration.ofSeconds(30));
    assertThat(staleness("balances")).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void smallUpdatesLeaveAFullDiskEnoughOfItsReserveForADrop() {
    List<SimulatedDisk> full = storePages();
    for (int id = 1; id <= 400; id++) {
      // Another program takes all that gives way, until only the reserve is left.
      full.stream()
          .filter(disk -> disk.paths().contains("reserve"))
          .forEach(disk -> disk.setCapacity(disk.usedBytes()));
      tryToUpdatePage(id);
    }
    assertFails(() -> await(session().write(UPDATE_PAGE, 1)), SqlState.INSUFFICIENT_RESOURCES);

    assertDroppingPagesMakesRoom();
  }

  @Test
  void aDiskThatWasFilledOnceTakesADropAfterSmallUpdates() {
    storePages().forEach(disk -> disk.setCapacity(disk.usedBytes()));
    for (int id = 1; id <= 400; id++) {
      tryToUpdatePage(id);
    }

    assertDroppingPagesMakesRoom();
  }

  /** Returns the disks that have them. */
  private List<SimulatedDisk> storePages() {
    for (SimulatedNode node : simulation.nodes()) {
      node.keepDiskReserve(256 << 10);
      node.restart();
    }
    simulation.runFor(Duration.ofSeconds(10));
    await(session().define("CREATE TABLE pages (id bigint PRIMARY KEY, body text)"));
    await(
        session()
            .write(
                "INSERT INTO pages SELECT i, repeat('x', 1000) FROM generate_series(1, $1) i",
                1000));
    return simulation.nodes().stream()
        .map(SimulatedNode::disk)
        .filter(disk -> disk.usedBytes() > 1_000_000)
        .toList();
  }

  private void tryToUpdatePage(int id) {
    CompletableFuture<?> written = session().write(UPDATE_PAGE, id);
    simulation.await("an UPDATE", Duration.ofSeconds(10), written::isDone);
  }

  private void assertDroppingPagesMakesRoom() {
    await(session().define("DROP TABLE pages"));
    simulation.runFor(Duration.ofSeconds(20));
    await(session().define("CREATE TABLE pages (id bigint PRIMARY KEY, body text)"));
    await(session().write("INSERT INTO pages VALUES ($1, '')", 1));
  }

  @Test
  void theFullDiskOfADrainedWorkerHoldsNothingBack() {
    Payments four = new Payments(SimulatedCluster.Shape.small(4));
    four.node(3).keepDiskReserve(1 << 20);
    four.node(3).restart();
    four.simulation.runFor(Duration.ofSeconds(10));
    four.disk(3).setCapacity(four.disk(3).usedBytes());
    four.simulation.runFor(Duration.ofSeconds(10));
    assertThat(four.pay(0, 1)).isFalse();

    assertThat(four.administer(NodeVerb.DRAIN_NODES, 3)).isCompleted();
    four.simulation.runFor(Duration.ofSeconds(10));

    assertThat(four.nodesWhere("state = 'drained'")).containsExactly(3);
    assertThat(four.pay(0, 1)).isTrue();
  }

  @Test
  void eventsThatWaitForAFullDiskDoNotSpendItsReserveOnEmptyEpochs() {
    SimulatedNode full = simulation.nodes().getLast();
    full.keepDiskReserve(1 << 20);
    full.restart();
    underLoad(Duration.ofSeconds(10));
    full.disk().setCapacity(full.disk().usedBytes());
    underLoad(Duration.ofSeconds(20));
    long before = await(session().latest()).epoch();
    underLoad(Duration.ofSeconds(30));
    assertThat(await(session().latest()).epoch() - before).isLessThan(30);

    full.disk().setCapacity(Long.MAX_VALUE);
    underLoad(Duration.ofSeconds(20));
    assertThat(staleness("balances")).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aViewThatIsFillingTheDisksHoldsOnlyItsOwnSource() {
    await(session().define("CREATE MATERIALIZED VIEW cashed AS SELECT count(*) FROM cheques"));
    await(
        session()
            .define(
                """
                CREATE MATERIALIZED VIEW hog AS
                SELECT payer, payee, amount, max(repeat(md5(amount::text), 60)) FROM wires GROUP BY 1, 2, 3\
                """));
    underLoad(Duration.ofSeconds(40));
    simulation.nodes().forEach(node -> node.disk().setCapacity(node.disk().usedBytes() * 2));

    for (int seconds = 0; heldSources().isEmpty(); seconds++) {
      assertThat(seconds).as("seconds until the hold").isLessThan(90);
      passOneSecondWithFreshCheques();
    }
    // A hold ends after a minute.
    for (int seconds = 0; seconds < 50; seconds++) {
      passOneSecondWithFreshCheques();
      assertThat(heldSources())
          .singleElement()
          .asString()
          .startsWith("wires it waits")
          .endsWith("hog");
    }
    assertThat(staleness("hog")).isGreaterThan(Duration.ofSeconds(10));

    await(session().define("DROP MATERIALIZED VIEW hog"));
    underLoad(Duration.ofSeconds(30));
    assertThat(staleness("balances")).isLessThan(Duration.ofSeconds(2));
  }

  private void passOneSecondWithFreshCheques() {
    bank.logs
        .get("cheques")
        .append(simulation.random(), START_MILLIS + simulation.now().toMillis());
    underLoad(Duration.ofSeconds(1));
    assertThat(staleness("cashed")).isLessThan(Duration.ofSeconds(2));
  }

  private List<String> heldSources() {
    String sql = "SELECT name, error FROM tidemark.sources WHERE error IS NOT NULL";
    return await(session().query(sql, await(session().latest())));
  }

  private void underLoad(Duration length) {
    for (long left = length.toMillis(); left > 0; left -= 100) {
      for (int i = 0; i < 20; i++) {
        bank.logs
            .get("wires")
            .append(simulation.random(), START_MILLIS + simulation.now().toMillis());
      }
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private Snapshot pin() {
    Snapshot snapshot = await(session().latest());
    await(session().pin(snapshot));
    return snapshot;
  }

  private long recentVersionBytes() {
    String sql =
        "SELECT sum(memory_bytes) FROM tidemark.storage WHERE purpose = 'recent versions' AND relation IS NOT NULL AND node = 'n0'";
    return Long.parseLong(await(session().query(sql, await(session().latest()))).getFirst());
  }

  private Duration staleness(String relation) {
    Snapshot snapshot = await(session().latest());
    return snapshot.staleness(snapshot.catalog().find(relation).orElseThrow().id());
  }

  private static void assertFails(Runnable statement, SqlState state) {
    assertThatThrownBy(statement::run)
        .cause()
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofSeconds(30), operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
