package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers whose control loops compute for seconds, and meanwhile neither report nor relay. */
class BusyWorkersTest {
  private static final Duration SPELL = Duration.ofSeconds(3);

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

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void oneThatIsBusyAgainAndAgainIsGivenUp(int worker) {
    for (int spell = 0; spell < 5; spell++) {
      occupyForASpell(worker);
    }

    for (int spell = 0; spell < 10; spell++) {
      occupy(worker);
      var payment = payments.session(0).write("INSERT INTO payments VALUES ($1)", spell);
      payments.simulation.runFor(SPELL);
      assertThat(payment).as("payment %d", spell).isCompleted();
      release(worker);
    }
    assertThat(payments.count(0)).contains(10);
  }

  @Test
  void workersThatAreAllBusyAgainAndAgainAreWaitedFor() {
    List<String> before = generation();

    for (int spell = 0; spell < 4; spell++) {
      occupyForASpell(IntStream.range(3, 12).toArray());
    }

    assertThat(payments.pay(0, 1)).isTrue();
    assertThat(generation()).isEqualTo(before);
  }

  private void occupyForASpell(int... workers) {
    IntStream.of(workers).forEach(this::occupy);
    payments.simulation.runFor(SPELL);
    release(workers);
  }

  private void release(int... workers) {
    IntStream.of(workers).forEach(worker -> payments.node(worker).resume());
    payments.simulation.runFor(Duration.ofMillis(30));
  }

  private void occupy(int worker) {
    payments.simulation.network().showAsBusy(payments.node(worker).id());
    payments.node(worker).pause();
  }

  private List<String> generation() {
    return payments.query("SELECT value FROM tidemark.decisions WHERE name = 'generation'");
  }
}
