package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A row that only a view's old version has may come at any moment of its replacement. */
class AppendingSinkSwitchTest {
  private static final String PAYERS =
      "CREATE OR REPLACE MATERIALIZED VIEW payers AS SELECT payer FROM wires WHERE payer > %d";

  @Test
  void theReplacementIsRefusedOrTheRowIsNeverSent() {
    Set<Boolean> refusals = new HashSet<>();
    for (int millis = 0; millis < 150; millis += 10) {
      Bank bank = new Bank();
      Payments nodes = new Payments(SimulatedCluster.Shape.small(3), bank.logs);
      nodes.runAndWait(Bank.SCHEMA.getFirst());
      nodes.runAndWait(PAYERS.formatted(-1));
      nodes.runAndWait(
          "CREATE SINK out FROM payers WITH (connector = 'simulated', topic = 'out', envelope = 'append', parallelism = 1)");

      CompletableFuture<?> replaced = nodes.session(0).define(PAYERS.formatted(1_000_000));
      nodes.simulation.runFor(Duration.ofMillis(millis));
      bank.logs.get("wires").append(nodes.simulation.random(), 0);
      nodes.simulation.runFor(Duration.ofSeconds(3));

      refusals.add(replaced.isCompletedExceptionally());
      assertThat(nodes.query("SELECT state FROM tidemark.sinks")).containsExactly("running");
      assertThat(nodes.cluster.topics.rowsAt("out", Long.MAX_VALUE))
          .as("with the event after %d ms", millis)
          .isEqualTo(nodes.query("TABLE payers"));
    }
    assertThat(refusals).containsExactlyInAnyOrder(true, false);
  }
}
