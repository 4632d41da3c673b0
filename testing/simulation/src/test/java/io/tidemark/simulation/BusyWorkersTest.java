package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers whose control loops compute for seconds, and meanwhile neither report nor relay. */
class BusyWorkersTest {
  private final Payments payments = new Payments(new Shape(12, 18, 4, 2));

  /** A group's relay of control messages, a plain member, and its relay of rows. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void aBusyWorkerIsWaitedFor(int worker) {
    assertThat(payments.pay(0, 1)).isTrue();
    List<String> before = generation();

    occupy(worker);
    var payment = payments.session(0).write("INSERT INTO payments VALUES ($1)", 7);
    payments.simulation.runFor(Duration.ofSeconds(8));
    payments.node(worker).resume();

    assertThat(payments.outcome(payment)).isPresent();
    assertThat(generation()).isEqualTo(before);
    assertThat(payments.count(0)).contains(2);
  }

  @Test
  void oneThatStaysBusyIsGivenUp() {
    occupy(3);

    assertThat(payments.pay(0, 2)).isTrue();
  }

  private void occupy(int worker) {
    payments.simulation.network().showAsBusy(payments.node(worker).id());
    payments.node(worker).pause();
  }

  private List<String> generation() {
    return payments.query("SELECT value FROM tidemark.decisions WHERE name = 'generation'");
  }
}
