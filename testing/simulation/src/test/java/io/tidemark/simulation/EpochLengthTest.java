package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.WorkerGroups;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochLengthTest {
  private static final Duration SPAN = Duration.ofSeconds(4);

  @ParameterizedTest
  @CsvSource({"3, 80", "16, 160"})
  void beyondEightWorkersAnEpochLastsTenMillisecondsForEach(int workers, long millis) {
    EventLog wires = new EventLog(1);
    Payments nodes =
        new Payments(
            new SimulatedCluster.Shape(workers, 16, WorkerGroups.GROUPED_FROM, 1),
            Map.of("wires", wires));
    nodes.runAndWait(Bank.SCHEMA.getFirst());
    trade(nodes, wires);
    nodes.runAndWait("CREATE MATERIALIZED VIEW wired AS SELECT count(*) AS n FROM wires");

    long first = nodes.session(0).cluster().newest().epoch();
    nodes.simulation.runFor(SPAN);
    long epochs = nodes.session(0).cluster().newest().epoch() - first;

    assertThat(SPAN.dividedBy(epochs).toMillis()).isBetween(millis - 10, millis + 20);
  }

  private static void trade(Payments nodes, EventLog wires) {
    wires.append(0, 1, 0, 1);
    nodes.simulation.schedule(Duration.ofMillis(20), () -> trade(nodes, wires));
  }
}
