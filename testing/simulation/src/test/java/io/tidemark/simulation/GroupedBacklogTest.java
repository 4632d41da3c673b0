package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.Channel;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reports that are slow to pass their relays do not limit how fast a backlog is read. */
class GroupedBacklogTest {
  private static final int EVENTS_PER_SECOND = 20;

  private final Bank bank = new Bank();
  private final Payments payments = new Payments(new Shape(19, 32, 4, 2), bank.logs);
  private int sent;

  @ParameterizedTest
  @CsvSource({"300, 0", "200, 60"})
  void aLightBacklogEndsSoonAndDoesNotReturn(int reportMillis, int hopMillis) {
    define(Bank.SCHEMA.getFirst());
    define("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires");
    define("ALTER SOURCE wires PAUSE");
    sendFor(60);
    payments
        .simulation
        .network()
        .delay(message ->
            Duration.ofMillis(
                hopMillis + (message.channel() == Channel.COORDINATOR ? reportMillis : 0)));
    define("ALTER SOURCE wires RESUME");
    sendFor(20);

    for (int second = 0; second < 10; second++) {
      sendFor(1);
      assertThat(Integer.parseInt(payments.query("SELECT * FROM seen").getFirst()))
          .isBetween(sent - 2 * EVENTS_PER_SECOND, sent);
    }
  }

  private void define(String sql) {
    payments.outcome(payments.session(0).define(sql));
  }

  private void sendFor(int seconds) {
    for (int i = 0; i < seconds * EVENTS_PER_SECOND; i++, sent++) {
      bank.logs
          .get("wires")
          .append(sent % 2, payments.node(0).platform().clock().wallMillis(), 1, 2, 3L);
      payments.simulation.runFor(Duration.ofSeconds(1).dividedBy(EVENTS_PER_SECOND));
    }
  }
}
