package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ShardRequest;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code tidemark.failures} counts the groups whose formulas fail, also in a large view. */
class FailingFormulasTest {
  private final EventLog wires = new EventLog(2);
  private final Payments cluster = new Payments(Shape.small(4), Map.of("wires", wires));

  FailingFormulasTest() {
    cluster.runAndWait(Bank.SCHEMA.getFirst());
    cluster.runAndWait(
        "CREATE MATERIALIZED VIEW by_payer AS SELECT payer, 1 / sum(amount) AS share FROM wires GROUP BY 1");
    cluster.runAndWait(
        "CREATE MATERIALIZED VIEW by_payee AS SELECT payee, 1 / sum(amount) AS share FROM wires GROUP BY 1");
  }

  @Test
  void aSmallViewIsCountedAtOnceAndALargeOneInTheBackground() {
    assertThat(failures()).containsExactly("by_payee 0", "by_payer 0");
    for (int payer = 0; payer < 90_000; payer++) {
      boolean fails = payer % 1000 == 0;
      wires.append(payer % 2, payer, fails ? 0 : 1, fails ? 0 : 1);
    }
    run(40);

    assertThat(failures()).containsExactly("by_payee 1", "by_payer 0");
    run(1);
    assertThat(failures()).containsExactly("by_payee 1", "by_payer 90");

    wires.append(0, 0, 0, 5);
    run(2);
    assertThat(failures()).contains("by_payee 0");
    run(600);
    var _ = failures();
    run(1);
    assertThat(failures()).containsExactly("by_payee 0", "by_payer 89");
  }

  @Test
  void aViewOfFewButWideGroupsIsCountedInTheBackgroundToo() {
    cluster.runAndWait(
        """
        CREATE MATERIALIZED VIEW wide AS
          SELECT payer, max(lpad(payer::text, 8000)), 1 / sum(amount) AS share FROM wires GROUP BY 1\
        """);
    String count = "SELECT failing_rows FROM tidemark.failures WHERE name = 'wide'";
    assertThat(cluster.query(count)).containsExactly("0");
    for (int payer = 0; payer < 2000; payer++) {
      wires.append(payer % 2, payer, 1, payer);
    }
    run(10);

    assertThat(cluster.query(count)).containsExactly("0");
    run(1);
    assertThat(cluster.query(count)).containsExactly("1");
  }

  @Test
  void theTableAnswersWithoutTheShardsAndCallsNoViewHealthy() {
    wires.append(0, 0, 0, 0);
    run(2);
    cluster.simulation.network().dropIf(sent -> sent.message() instanceof ShardRequest);

    assertThat(cluster.query("SELECT name FROM tidemark.failures WHERE failing_rows = 0"))
        .isEmpty();
  }

  private List<String> failures() {
    return cluster.query(
        "SELECT name, failing_rows FROM tidemark.failures WHERE name LIKE 'by%' ORDER BY 1");
  }

  private void run(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
