package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.worker.exchange.DataMessage;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that are too many for a group's first relay count once, whatever befalls their round. */
class OverflowRoundTest {
  private final Payments payments = new Payments(new Shape(19, 32, 4, 2));

  @ParameterizedTest
  @CsvSource({"3, false", "4, false", "5, false", "4, true"})
  void aLostMessageOrRelayLosesNoRow(int hop, boolean relayDies) {
    String view =
        "CREATE MATERIALIZED VIEW notes AS"
            + " SELECT repeat('x', 200000) || id AS note, count(*) AS n FROM payments GROUP BY 1";
    payments.outcome(payments.session(0).define(view));
    AtomicBoolean lost = new AtomicBoolean();
    payments
        .simulation
        .network()
        .dropIf(sent -> {
          boolean drops =
              sent.message() instanceof DataMessage.Numbered(_, DataMessage.Rows rows)
                  && rows.leg().hop() == hop
                  && !rows.parcels().rows().isEmpty()
                  && !sent.from().equals(sent.to())
                  && !lost.getAndSet(true);
          if (drops && relayDies) {
            payments.simulation.schedule(Duration.ZERO, payments.simulation.node(sent.to())::kill);
          }
          return drops;
        });

    String insert = "INSERT INTO payments SELECT * FROM generate_series(1, $1::BIGINT)";
    assertThat(payments.outcome(payments.session(0).write(insert, 100))).isPresent();

    assertThat(lost).isTrue();
    assertThat(payments.query("SELECT count(*) FROM notes WHERE n = 1")).containsExactly("100");
  }
}
