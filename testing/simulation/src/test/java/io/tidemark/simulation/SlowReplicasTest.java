package io.tidemark.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one node that half works costs the readers at other gateways, and what its own says. */
class SlowReplicasTest {
  private static final int NODES = 6;
  private static final int SLOW = 4;
  private static final int READER = 5;
  private static final Duration FAULT = ofSeconds(6);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new SimulatedCluster.Shape(NODES, 36, WorkerGroups.GROUPED_FROM, 1),
          new Bank().logs);
  private final SimulatedNode slow = simulation.nodes().get(SLOW);
  private final List<Duration> latencies = new ArrayList<>();
  private final List<Session> sessions;
  private int requests;

  SlowReplicasTest() {
    simulation.runFor(ofSeconds(2));
    Bank.SCHEMA.forEach(sql -> cluster.eventually(session -> session.define(sql)));
    sessions = simulation.nodes().stream().map(cluster::sessionOn).toList();
    simulation.network().setDelay(Duration.ofNanos(100_000), Duration.ofNanos(400_000));
    simulation
        .network()
        .dropIf(sent -> {
          requests += sent.channel() == Channel.REQUEST ? 1 : 0;
          return false;
        });
  }

  @ParameterizedTest
  @CsvSource({"75, 100, true", "500, 1500, true", "75, 100, false"})
  void readsAvoidANodeThatStutters(int stoppedMillis, int periodMillis, boolean byKey) {
    stutter(stoppedMillis, periodMillis);

    read(byKey ? SlowReplicasTest::point : _ -> "SELECT * FROM balances LIMIT 1000");

    assertQuick();
  }

  @Test
  void readsAvoidANodeThatIsFar() {
    moveAway();

    read(SlowReplicasTest::point);

    assertQuick();
  }

  @Test
  void workersThatAreAllSlowAreNotAskedTwiceForLong() {
    simulation.network().delay(sent -> ofMillis(sent.channel() == Channel.REQUEST ? 40 : 0));
    read(SlowReplicasTest::point);
    requests = 0;
    latencies.clear();

    read(SlowReplicasTest::point);

    assertThat(requests).isBetween(1, latencies.size());
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "75, 100", "500, 1500"})
  void onlyTheGatewayOfThatNodeSaysThatItIsSlowUntilItIsWell(int stoppedMillis, int periodMillis) {
    assertThat(slowGatewaysAfter(ofSeconds(2))).isEmpty();

    if (stoppedMillis == 0) {
      moveAway();
    } else {
      stutter(stoppedMillis, periodMillis);
    }
    assertThat(slowGatewaysAfter(FAULT)).containsExactly(SLOW);

    simulation.network().delay(_ -> Duration.ZERO);
    assertThat(slowGatewaysAfter(ofSeconds(10))).isEmpty();
  }

  @Test
  void gatewaysThatAreAllFarFromEachOtherStayInService() {
    simulation.network().delay(sent -> ofMillis(sent.from().equals(sent.to()) ? 0 : 40));

    assertThat(slowGatewaysAfter(FAULT)).isEmpty();
  }

  private static String point(int number) {
    return "SELECT * FROM balances WHERE account = " + number % 200;
  }

  private void stutter(int stoppedMillis, int periodMillis) {
    for (int at = 200; at + stoppedMillis < FAULT.toMillis(); at += periodMillis) {
      simulation.schedule(ofMillis(at), slow::pause);
      simulation.schedule(ofMillis(at + stoppedMillis), slow::resume);
    }
  }

  private void moveAway() {
    simulation
        .network()
        .delay(sent ->
            ofMillis(sent.from().equals(slow.id()) != sent.to().equals(slow.id()) ? 200 : 0));
  }

  /** Starts a query every few milliseconds, whether or not the last one has been answered. */
  private void read(IntFunction<String> query) {
    Session session = session(READER);
    int count = (int) FAULT.dividedBy(ofMillis(3));
    for (int i = 0; i < count; i++) {
      Duration due = simulation.now();
      String sql = query.apply(i);
      var _ =
          session
              .latest()
              .thenCompose(snapshot -> session.query(sql, snapshot))
              .thenRun(() -> latencies.add(simulation.now().minus(due)));
      simulation.runFor(ofMillis(3));
    }
    simulation.await("the last answer", ofSeconds(5), () -> latencies.size() == count);
  }

  private void assertQuick() {
    List<Duration> sorted = latencies.stream().sorted().toList();
    assertThat(sorted.get(sorted.size() * 99 / 100)).as("the p99").isLessThan(ofMillis(10));
    assertThat(sorted.getLast()).as("the worst").isLessThan(ofMillis(25));
  }

  /** Probes every gateway as a load balancer does. */
  private List<Integer> slowGatewaysAfter(Duration time) {
    for (long left = time.dividedBy(ofMillis(500)); left > 0; left--) {
      for (int node = 0; node < NODES; node++) {
        var _ = session(node).latest();
      }
      simulation.runFor(ofMillis(500));
    }
    return IntStream.range(0, NODES)
        .filter(node -> !session(node).cluster().slowness().isEmpty())
        .boxed()
        .toList();
  }

  private Session session(int node) {
    return sessions.get(node);
  }
}
