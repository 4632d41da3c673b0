package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is far away does not set the pace of those that can do without it. */
class FarNodesTest {
  private final Payments payments = new Payments(Shape.small(3));
  private final int leader = payments.nodesWhere("is_leader")[0];
  private final int follower = (leader + 1) % 3;

  @ParameterizedTest
  @ValueSource(ints = {300, 450, 700})
  void aFarLeaderHandsTheLeadOn(int millisEachWay) {
    moveAway(leader, millisEachWay);

    payments.simulation.runFor(Duration.ofSeconds(20));

    List<Duration> lags = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      Duration sent = payments.simulation.now();
      assertThat(payments.pay(follower, 1)).isTrue();
      assertThat(payments.count((leader + 2) % 3)).contains(i + 1);
      lags.add(payments.simulation.now().minus(sent));
    }
    lags.sort(null);
    assertThat(lags.get(lags.size() / 2)).isLessThan(Duration.ofSeconds(2));
    moveAway(leader, 0);
    assertThat(payments.nodesWhere("is_leader")).hasSize(1).doesNotContain(leader);
  }

  @Test
  void theLeadStaysIfAllAreFarFromEachOther() {
    payments
        .simulation
        .network()
        .delay(sent -> Duration.ofMillis(sent.from().equals(sent.to()) ? 0 : 300));
    payments.simulation.runFor(Duration.ofSeconds(20));
    List<String> before = generation();

    assertThat(payments.pay(follower, 10)).isTrue();

    assertThat(generation()).isEqualTo(before);
  }

  @Test
  void aWriteThatNeedsAFarNodeTakesUnderNineRoundTrips() {
    payments.kill((leader + 2) % 3);
    moveAway(follower, 350);
    payments.simulation.runFor(Duration.ofSeconds(15));
    Duration before = payments.simulation.now();

    assertThat(payments.pay(leader, 10)).isTrue();

    assertThat(payments.simulation.now().minus(before).dividedBy(10))
        .isLessThan(Duration.ofMillis(9 * 700));
  }

  @Test
  void aQueryThatNeedsAFarCoordinatorTakesOneRoundTrip() {
    payments.kill((leader + 2) % 3);
    moveAway(follower, 350);
    payments.simulation.runFor(Duration.ofSeconds(15));
    assertThat(payments.pay(leader, 1)).isTrue();
    Duration before = payments.simulation.now();

    for (int query = 0; query < 20; query++) {
      assertThat(payments.outcome(payments.session(leader).latest())).isPresent();
    }

    assertThat(payments.simulation.now().minus(before).dividedBy(20))
        .isLessThan(Duration.ofSeconds(1));
  }

  private List<String> generation() {
    return payments.query("SELECT value FROM tidemark.decisions WHERE name = 'generation'");
  }

  /** In small steps, since a sudden gap in a leader's heartbeats would depose it. */
  private void moveAway(int node, int millisEachWay) {
    NodeId far = payments.node(node).id();
    for (int millis = 0; millis <= millisEachWay; millis += 10) {
      Duration delay = Duration.ofMillis(millis);
      payments
          .simulation
          .network()
          .delay(sent -> sent.from().equals(far) != sent.to().equals(far) ? delay : Duration.ZERO);
      payments.simulation.runFor(Duration.ofMillis(100));
    }
  }
}
