package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.types.NodeId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProbationTest {
  private final Simulation simulation = new Simulation(1);
  private Probation<String> probation;

  @Test
  void aTermOutlastsARepairByMinutesAtMostHoweverLongTheFaultHasLasted() {
    simulation
        .addNode(
            new NodeId("c"),
            platform ->
                probation = new Probation<>(platform.clock(), PlacementLimits.FIRST_PROBATION))
        .start();
    for (int relapse = 0; relapse < 20; relapse++) {
      simulation.runFor(probation.term("w").plusSeconds(1));
      probation.impose("w");
    }
    assertThat(probation.term("w")).isBetween(Duration.ofMinutes(1), Duration.ofMinutes(5));
  }
}
