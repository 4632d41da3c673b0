package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNetwork.Envelope;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas get in sync although they are slow or far, or else they move to a worker that can. */
class CatchingUpTest {
  private static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final int SHARDS = 6;

  @ParameterizedTest
  @ValueSource(ints = {60, 200})
  void aFarNodeGetsBackInSyncWhileEventsFlow(int millisEachWay) {
    Bank bank = new Bank();
    Payments payments = new Payments(Shape.small(3), bank.logs);
    Bank.SCHEMA.subList(0, 3).forEach(sql -> payments.outcome(payments.session(0).define(sql)));
    int far = payments.nodesWhere("NOT is_leader AND name <> 'n0'")[0];
    payments.kill(far);
    delay(payments, involves(payments.node(far).id()), Duration.ofMillis(millisEachWay));
    for (int tick = 0; tick < 1500; tick++) {
      if (tick == 100) {
        payments.start(far);
      }
      bank.logs
          .get("wires")
          .append(
              payments.simulation.random(), START_MILLIS + payments.simulation.now().toMillis());
      payments.simulation.runFor(Duration.ofMillis(20));
    }
    assertThat(payments.nodesWhere("copies_in_sync = " + SHARDS)).hasSize(3);
  }

  @Test
  void aReceiverWhoseStepsTakeSecondsGetsInSync() {
    Payments payments = withoutTheLastNodesDisk();
    payments.node(2).slowLoops("copy"::equals, Duration.ofSeconds(10));
    payments.start(2);
    assertAllGetInSync(payments, Duration.ofMinutes(15));
  }

  @Test
  void aReceiverWhoseChunksTakeSecondsToArriveGetsInSync() {
    Payments payments = withoutTheLastNodesDisk();
    NodeId receiver = payments.node(2).id();
    delay(
        payments,
        envelope -> envelope.channel() == Channel.COPY && envelope.to().equals(receiver),
        Duration.ofSeconds(5));
    payments.start(2);
    assertAllGetInSync(payments, Duration.ofMinutes(2));
  }

  @Test
  void theReplicasOfAWorkerThatCannotReceiveAreRebuiltElsewhere() {
    Payments payments = new Payments(new Shape(9, SHARDS, WorkerGroups.GROUPED_FROM, 2));
    NodeId deaf = payments.node(3).id();
    payments.simulation.network().dropIf(envelope -> envelope.to().equals(deaf));
    assertReplacedUntilHealed(payments, Duration.ofSeconds(40));
  }

  @Test
  void theReplicasOfAWorkerThatHearsNoOtherWorkerAreRebuiltElsewhere() {
    Payments payments = new Payments(new Shape(9, SHARDS, WorkerGroups.GROUPED_FROM, 2));
    payments
        .simulation
        .network()
        .dropIf(
            involves(payments.node(3).id())
                .and(envelope -> Set.of(Channel.DATA, Channel.COPY).contains(envelope.channel())));
    assertReplacedUntilHealed(payments, Duration.ofSeconds(45));
  }

  @Test
  void aFarWorkerLeadsNothingAndKeepsNoReplicasThatNearOnesCanTake() {
    Payments payments = new Payments(new Shape(9, SHARDS, WorkerGroups.GROUPED_FROM, 2));
    delay(payments, involves(payments.node(3).id()), Duration.ofMillis(350));
    keepPaying(payments, Duration.ofSeconds(10));
    assertThat(payments.nodesWhere("shards_led = 0 AND copies_in_sync > 0")).contains(3);

    keepPaying(payments, Duration.ofSeconds(25));
    Duration before = payments.simulation.now();
    assertThat(payments.pay(0, 10)).isTrue();
    assertThat(payments.simulation.now().minus(before)).isLessThan(Duration.ofSeconds(2));

    keepPaying(payments, Duration.ofSeconds(15));
    assertThat(payments.nodesWhere("state = 'up' AND detail LIKE '%far away'")).containsExactly(3);

    delay(payments, _ -> false, Duration.ZERO);
    payments.simulation.runFor(Duration.ofSeconds(30));
    assertThat(payments.nodesWhere("shards_led > 0")).contains(3);
  }

  private static void assertReplacedUntilHealed(Payments payments, Duration within) {
    assertThat(payments.pay(0, 1)).isTrue();
    payments.simulation.runFor(within);
    assertThat(payments.query("SELECT sum(copies_in_sync) FROM tidemark.nodes WHERE name <> 'n3'"))
        .containsExactly(String.valueOf(3 * SHARDS));

    payments.simulation.network().heal();
    payments.simulation.runFor(Duration.ofSeconds(20));
    assertThat(payments.nodesWhere("copies_in_sync > 0")).contains(3);
  }

  private static void keepPaying(Payments payments, Duration time) {
    Duration end = payments.simulation.now().plus(time);
    while (payments.simulation.now().compareTo(end) < 0) {
      assertThat(payments.pay(0, 1)).isTrue();
      payments.simulation.runFor(Duration.ofMillis(200));
    }
  }

  private static Payments withoutTheLastNodesDisk() {
    Payments payments = new Payments(new Shape(3, 1, WorkerGroups.GROUPED_FROM, 1));
    payments.outcome(payments.session(0).define("CREATE TABLE t (body text)"));
    for (int i = 0; i < 12; i++) {
      String sql = "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, $1)";
      assertThat(payments.outcome(payments.session(0).write(sql, 1000))).isPresent();
    }
    payments.simulation.runFor(Duration.ofSeconds(30));
    payments.kill(2);
    payments.disk(2).wipe();
    return payments;
  }

  private static void assertAllGetInSync(Payments payments, Duration limit) {
    Duration end = payments.simulation.now().plus(limit);
    do {
      assertThat(payments.simulation.now()).isLessThan(end);
      payments.simulation.runFor(Duration.ofSeconds(5));
    } while (payments.nodesWhere("copies_in_sync = 1").length < 3);
  }

  private static Predicate<Envelope> involves(NodeId node) {
    return envelope -> envelope.from().equals(node) != envelope.to().equals(node);
  }

  private static void delay(Payments payments, Predicate<Envelope> which, Duration delay) {
    payments.simulation.network().delay(envelope -> which.test(envelope) ? delay : Duration.ZERO);
  }
}
