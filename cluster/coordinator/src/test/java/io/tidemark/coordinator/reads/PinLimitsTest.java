package io.tidemark.coordinator.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.Statuses;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.types.NodeId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** New pins need room on every worker that will have to keep them. */
class PinLimitsTest {
  private static final NodeId WORKER = new NodeId("w");

  private final Simulation simulation = new Simulation(1);
  private WorkerHeartbeats workers;
  private long sequence;

  @Test
  void aFullDiskCountsWhileItsStoreIsOpenedAgainButNotOnceItStaysBroken() {
    simulation
        .addNode(
            new NodeId("c"),
            platform -> workers = new WorkerHeartbeats(platform.clock(), platform.network()))
        .start();
    report(null, 0.01);
    assertThat(PinLimits.refusal(workers)).isNotNull();

    simulation.runFor(Duration.ofSeconds(3));
    report("no space left", 1);
    assertThat(PinLimits.refusal(workers)).isNotNull();

    simulation.runFor(Duration.ofMinutes(1));
    report("no space left", 1);
    assertThat(PinLimits.refusal(workers)).isNull();

    report(null, 0.01);
    report("no space left", 1);
    report(null, 0.9);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(PinLimits.refusal(workers)).as("once it has had room again").isNull();
  }

  private void report(String fault, double freeShare) {
    Strain strain = new Strain(0, 0, freeShare, 0, false);
    workers.accept(
        WORKER, Statuses.of(++sequence, fault, strain, 1, KnownHistory.NONE, false), true);
  }
}
