package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that wait long for a CPU themselves give the others more time. One of the three leads. */
class StarvedNodesTest {
  private final Payments payments = new Payments(SimulatedCluster.Shape.small(3));

  StarvedNodesTest() {
    payments.simulation.network().showShortageOfCpu();
    assertThat(payments.pay(0, 1)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatGetsNoCpuForSecondsIsWaitedFor(int node) {
    List<String> before = generation();

    payments.node(node).pause();
    payments.simulation.runFor(Duration.ofSeconds(3));
    payments.node(node).resume();

    assertThat(payments.pay(0, 1)).isTrue();
    assertThat(generation()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneThatStaysSilentIsGivenUp(int node) {
    payments.node(node).pause();

    assertPaidWithin(Duration.ofSeconds(7), (node + 1) % 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneWhosePortIsClosedIsNotWaitedFor(int node) {
    payments.kill(node);

    assertPaidWithin(Duration.ofSeconds(2), (node + 1) % 3);
  }

  private void assertPaidWithin(Duration limit, int gateway) {
    Duration before = payments.simulation.now();
    assertThat(payments.pay(gateway, 1)).isTrue();
    assertThat(payments.simulation.now().minus(before)).isLessThan(limit);
  }

  private List<String> generation() {
    return payments.query("SELECT value FROM tidemark.decisions WHERE name = 'generation'");
  }
}
