package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.WorkerGroups;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other workers stand in for a failed one's replicas, so that the next failure stops nothing. */
class SecondFaultTest {
  private static final String COPIES = "SELECT copies_in_sync FROM tidemark.nodes ORDER BY name";
  private static final String OBSTACLE = "SELECT detail FROM tidemark.nodes WHERE is_leader";

  private final Payments payments = new Payments(new Shape(5, 20, WorkerGroups.GROUPED_FROM, 1));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void commitsResumeWithinASecondOfASecondKill(int second) {
    assertThat(payments.pay(0, 5)).isTrue();
    payments.kill(4);
    payments.simulation.runFor(Duration.ofSeconds(8));
    assertThat(payments.pay(0, 1)).isTrue();

    payments.kill(second);
    Duration killed = payments.simulation.now();

    assertThat(payments.pay(0, 1)).isTrue();
    assertThat(payments.simulation.now().minus(killed)).isLessThan(Duration.ofSeconds(1));
    assertThat(payments.count(0)).contains(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1200, 1600, 8000})
  void aRestartOfAllNodesLosesNothingAndLeavesNoStandIns(int millis) {
    assertThat(payments.pay(0, 5)).isTrue();
    payments.kill(4);
    payments.simulation.runFor(Duration.ofMillis(millis));
    assertThat(payments.pay(0, 1)).isTrue();

    payments.kill(0, 1, 2, 3);
    payments.start(0, 1, 2, 3, 4);
    payments.simulation.runFor(Duration.ofSeconds(40));

    assertThat(payments.count(0)).contains(6);
    assertThat(payments.query("SELECT sum(copies_in_sync) FROM tidemark.nodes"))
        .containsExactly("60");
  }

  @Test
  void theOperatorIsNotToldToStartWorkersThatAreLoading() {
    Payments split = new Payments(new Shape(7, 8, WorkerGroups.GROUPED_FROM, 2));
    assertThat(split.pay(0, 1)).isTrue();
    split.kill(3, 4, 5, 6);
    split.simulation.runFor(Duration.ofSeconds(2));
    assertThat(split.query(OBSTACLE)).singleElement().asString().contains("start one of");

    for (int worker = 3; worker < 7; worker++) {
      split.node(worker).slowLoops("copy"::equals, Duration.ofMinutes(10));
      split.start(worker);
    }
    split.simulation.runFor(Duration.ofSeconds(2));

    assertThat(split.query(OBSTACLE)).singleElement().asString().contains("are loading");
  }

  @Test
  void aWorkerThatReturnsInTimeKeepsItsReplicas() {
    List<String> before = payments.query(COPIES);
    payments.kill(4);
    payments.simulation.runFor(Duration.ofSeconds(8));
    assertThat(payments.query("SELECT sum(copies_in_sync) FROM tidemark.nodes"))
        .containsExactly("60");

    payments.start(4);
    payments.simulation.runFor(Duration.ofSeconds(40));

    assertThat(payments.query(COPIES)).isEqualTo(before);
  }
}
