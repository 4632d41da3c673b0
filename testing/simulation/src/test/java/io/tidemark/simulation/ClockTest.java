package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time of epochs never falls, so no single clock may carry it off. */
class ClockTest {
  private static final Duration DOUBT = Duration.ofMinutes(5);

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {3, 1})
  void oneClockThatIsAheadForAWhileLeavesTheTimeRight(int coordinators) {
    start(coordinators);
    simulation.runFor(Duration.ofSeconds(3));
    Duration before = aheadOfSimulation();
    for (SimulatedNode node : simulation.nodes()) {
      node.jumpWallClock(Duration.ofHours(1));
      simulation.runFor(Duration.ofSeconds(12));
      assertThat(aheadOfSimulation()).isCloseTo(before, Duration.ofSeconds(10));
      node.jumpWallClock(Duration.ofHours(-1));
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(aheadOfSimulation()).isCloseTo(before, Duration.ofSeconds(10));

    simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofHours(1)));
    simulation.runFor(DOUBT.plusSeconds(12));
    assertThat(aheadOfSimulation()).isCloseTo(before.plusHours(1), Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1})
  void aNodeThatReturnsWithItsClockAheadLeavesTheTimeRight(int coordinators) {
    start(coordinators);
    simulation.runFor(Duration.ofSeconds(20));
    Duration before = aheadOfSimulation();
    SimulatedNode node = simulation.nodes().getFirst();

    node.kill();
    node.jumpWallClock(Duration.ofHours(1));
    node.start();
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(aheadOfSimulation()).isCloseTo(before, Duration.ofSeconds(10));
  }

  @Test
  void soDoesASoleCoordinatorThatWakesWithItsClockAhead() {
    start(1);
    simulation.runFor(Duration.ofSeconds(20));
    Duration before = aheadOfSimulation();
    SimulatedNode node = simulation.nodes().getFirst();

    // What the others send meanwhile must not be waiting for it.
    simulation.network().dropIf(_ -> true);
    node.pause();
    simulation.runFor(Duration.ofSeconds(15));
    node.jumpWallClock(Duration.ofHours(1));
    node.resume();
    simulation.network().heal();
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(aheadOfSimulation()).isCloseTo(before, Duration.ofSeconds(10));
  }

  @Test
  void aWorkerThatIsDownStillHelpsToOutvoteASoleCoordinator() {
    start(1);
    simulation.runFor(Duration.ofSeconds(3));
    Duration before = aheadOfSimulation();
    simulation.nodes().getLast().kill();
    simulation.runFor(Duration.ofSeconds(20));

    simulation.nodes().getFirst().jumpWallClock(Duration.ofHours(1));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(aheadOfSimulation()).isCloseTo(before, Duration.ofSeconds(10));

    simulation.nodes().get(1).jumpWallClock(Duration.ofHours(1));
    simulation.runFor(DOUBT.plusSeconds(3));
    assertThat(aheadOfSimulation()).isCloseTo(before.plusHours(1), Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void whatDependsOnATimeThatIsAheadOfTheClocksIsRefusedUntilTheyReachIt(int nodes) {
    Payments payments = new Payments(SimulatedCluster.Shape.small(nodes).withCoordinators(nodes));
    payments.runAndWait("CREATE TABLE visits (id BIGINT, at timestamptz DEFAULT now())");
    payments.runAndWait(
        "CREATE MATERIALIZED VIEW recent AS SELECT id FROM visits WHERE at > now() - interval '1 minute'");
    payments.runAndWait("CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM recent");
    payments.runAndWait("INSERT INTO visits VALUES ($1)");

    // A small correction only makes the time stand still for a moment.
    jumpAndReturn(payments, Duration.ofSeconds(8), Duration.ZERO);
    assertThat(payments.query("TABLE above")).containsExactly("1");

    jumpAndReturn(payments, Duration.ofMinutes(3), Duration.ZERO);
    assertThat(payments.query("TABLE above")).containsExactly("1");

    jumpAndReturn(payments, Duration.ofMinutes(3), Duration.ofMinutes(3));
    for (int round = 0; round < 2; round++) {
      Session session = payments.session(0);
      for (String sql : List.of("SELECT now()", "TABLE recent", "TABLE above")) {
        assertRefused(payments, session.latest().thenCompose(at -> session.query(sql, at)));
      }
      assertThat(payments.pay(0, 1)).isTrue();
      assertThat(payments.query("SELECT count(*) FROM visits")).containsExactly("1");
      payments.kill(0);
      payments.start(0);
      payments.simulation.runFor(Duration.ofSeconds(10));
    }

    payments.simulation.runFor(Duration.ofMinutes(3));
    assertThat(payments.query("SELECT count, now() > '2026-01-01' FROM above"))
        .containsExactly("0 t");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aResetEndsTheRefusalsAndNoViewServesTheRowsOfTheLaterTime(int nodes) {
    Payments payments = new Payments(SimulatedCluster.Shape.small(nodes).withCoordinators(nodes));
    String visit = "INSERT INTO visits VALUES ($1, now())";
    payments.runAndWait("CREATE TABLE visits (id BIGINT, at timestamptz)");
    payments.runAndWait(
        "CREATE MATERIALIZED VIEW recent AS SELECT id FROM visits WHERE at > now() - interval '1 hour'");
    payments.runAndWait("CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM recent");
    payments.runAndWait(visit);
    assertThatThrownBy(() -> payments.runAndWait("ALTER CLUSTER RESET TIME"))
        .hasMessageContaining("needs no reset");

    jumpAndReturn(payments, Duration.ofDays(365), DOUBT);
    Session session = payments.session(0);
    Snapshot ahead = payments.outcome(session.latest()).orElseThrow();
    assertThat(ahead.whyUnfinished()).as("what a pin would wait for").isEmpty();
    assertThatThrownBy(ahead.underPin()::checkTime)
        .hasFieldOrPropertyWithValue("state", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    assertThat(ahead.underPin().errors())
        .extracting(status -> status.in("recent", ahead.underPin().isPinned()).state())
        .containsExactly(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);

    payments.runAndWait("ALTER CLUSTER RESET TIME");
    payments.kill(0);
    payments.start(0);
    payments.simulation.runFor(Duration.ofSeconds(10));
    payments.runAndWait(visit);
    assertThat(payments.query("SELECT count(*) FROM visits WHERE at > now() - interval '1 hour'"))
        .containsExactly("2");
    Session later = payments.session(0);
    CompletableFuture<?> read = later.latest().thenCompose(at -> later.query("TABLE above", at));
    assertThat(payments.outcome(read)).isEmpty();
    assertThat(read.exceptionNow()).hasMessageContaining("the cluster's time was reset");

    payments.runAndWait("ALTER MATERIALIZED VIEW recent RESUME");
    assertThat(payments.query("TABLE above")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLeapThatIsTakenBackExpiresNoRowAndNeedsNoReset(int nodes) {
    Payments payments = withARecentVisit(nodes);
    jump(payments, Duration.ofDays(365));
    for (int node = 0; node < nodes; node++) {
      assertTimeIsRefused(payments);
      assertThat(payments.pay(0, 1)).isTrue();
      payments.kill(node);
      payments.simulation.runFor(Duration.ofSeconds(10));
      payments.start(node);
      payments.simulation.runFor(Duration.ofSeconds(10));
    }
    assertTimeIsRefused(payments);
    assertThatThrownBy(() -> payments.runAndWait("ALTER CLUSTER RESET TIME"))
        .hasMessageContaining("needs no reset");

    jump(payments, Duration.ofDays(-365));
    payments.simulation.runFor(Duration.ofSeconds(30));
    assertThat(payments.query("TABLE recent")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLeapThatLastsIsFollowed(int nodes) {
    Payments payments = withARecentVisit(nodes);
    jump(payments, Duration.ofHours(2));
    payments.simulation.runFor(DOUBT.minusSeconds(20));
    assertTimeIsRefused(payments);
    payments.simulation.runFor(Duration.ofSeconds(30));
    assertThat(payments.query("TABLE recent")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anOutageOrAFreezeIsNoLeap(int nodes) {
    Payments payments = withARecentVisit(nodes);
    payments.simulation.nodes().forEach(SimulatedNode::pause);
    payments.simulation.runFor(Duration.ofMinutes(10));
    payments.simulation.nodes().forEach(SimulatedNode::resume);
    payments.simulation.runFor(Duration.ofSeconds(10));
    assertThat(payments.query("TABLE recent")).containsExactly("1");

    payments.kill(IntStream.range(0, nodes).toArray());
    payments.simulation.runFor(Duration.ofHours(2));
    payments.start(IntStream.range(0, nodes).toArray());
    payments.simulation.runFor(Duration.ofSeconds(10));
    assertThat(payments.query("TABLE recent")).containsExactly("0");
  }

  private static Payments withARecentVisit(int nodes) {
    Payments payments = new Payments(SimulatedCluster.Shape.small(nodes).withCoordinators(nodes));
    payments.runAndWait("CREATE TABLE visits (id BIGINT, at timestamptz)");
    payments.runAndWait(
        "CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM visits WHERE at > now() - interval '1 hour'");
    payments.runAndWait("INSERT INTO visits VALUES ($1, now())");
    return payments;
  }

  private static void assertTimeIsRefused(Payments payments) {
    Session session = payments.session(0);
    for (String sql : List.of("SELECT now()", "TABLE recent")) {
      assertRefused(payments, session.latest().thenCompose(at -> session.query(sql, at)));
    }
  }

  private static void jumpAndReturn(Payments payments, Duration jump, Duration lasting) {
    jump(payments, jump);
    payments.simulation.runFor(lasting);
    jump(payments, jump.negated());
  }

  private static void jump(Payments payments, Duration step) {
    payments.simulation.nodes().forEach(node -> node.jumpWallClock(step));
    payments.simulation.runFor(Duration.ofSeconds(6));
  }

  private static void assertRefused(Payments payments, CompletableFuture<?> read) {
    assertThat(payments.outcome(read)).isEmpty();
    assertThat(read.exceptionNow())
        .hasMessageContaining("ahead of the clock")
        .hasFieldOrPropertyWithValue("state", SqlState.CANNOT_CONNECT_NOW);
  }

  private void start(int coordinators) {
    cluster =
        new SimulatedCluster(
            simulation,
            SimulatedCluster.Shape.small(3).withCoordinators(coordinators),
            new Bank().logs);
  }

  /** Fails while a leap is in doubt, which holds the time as an outvoted clock does. */
  private Duration aheadOfSimulation() {
    CompletableFuture<Snapshot> latest = cluster.sessionOn(simulation.nodes().getFirst()).latest();
    simulation.await("an epoch", Duration.ofSeconds(30), latest::isDone);
    latest.join().checkTime();
    return Duration.ofMillis(latest.join().timeMicros() / 1000).minus(simulation.now());
  }
}
