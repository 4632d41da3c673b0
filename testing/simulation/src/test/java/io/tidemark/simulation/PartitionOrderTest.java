package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic has no order between its partitions, so any prefixes of them are a state that it had. */
class PartitionOrderTest {
  private static final int DELIVERIES = 20_000;
  private static final int SALES = 20;

  /** Whether the sales came first or last while nobody watched, the partitions are the same. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachEpochOfABacklogHasExactlyTheEventsBeforeItsOffsets(boolean salesCameFirst) {
    EventLog moves = new EventLog(2);
    Payments cluster = new Payments(Shape.small(3), Map.of("moves", moves));
    cluster.runAndWait(
        "CREATE SOURCE moves (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')");
    cluster.runAndWait("CREATE MATERIALIZED VIEW stock AS SELECT sum(amount) AS units FROM moves");
    cluster.kill(0, 1, 2);
    for (int partition : salesCameFirst ? List.of(1, 0) : List.of(0, 1)) {
      for (int i = 0; i < (partition == 0 ? DELIVERIES : SALES); i++) {
        moves.append(partition, 0, 0, partition == 0 ? 1 : -1000);
      }
    }
    cluster.start(0, 1, 2);
    assertThat(cluster.count(0)).isPresent();

    Set<String> seen = new HashSet<>();
    while (!seen.contains(DELIVERIES + SALES + " t")) {
      assertThat(cluster.simulation.now()).isLessThan(Duration.ofMinutes(5));
      seen.addAll(
          cluster.query(
              """
              SELECT sum(next_offset), sum(next_offset * (1 - 1001 * partition_id)) = coalesce((TABLE stock), 0)
              FROM tidemark.source_offsets\
              """));
      cluster.simulation.runFor(Duration.ofMillis(50));
    }

    assertThat(seen).hasSizeGreaterThan(2).allMatch(epoch -> epoch.endsWith(" t"));
  }
}
