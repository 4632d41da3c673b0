package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.types.NodeId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WorkerLoadsTest {
  private final NodeId slow = new NodeId("slow");
  private final NodeId usual = new NodeId("usual");
  private final Simulation simulation = new Simulation(0);
  private final WorkerLoads loads;

  WorkerLoadsTest() {
    var gateway = simulation.addNode(new NodeId("gateway"), _ -> {});
    gateway.start();
    loads = new WorkerLoads(gateway.platform().clock());
  }

  @Test
  void smallDifferencesMoveNoReads() {
    loads.heard(slow, 30);
    loads.heard(usual, 25);

    assertThat(loads.isClearlyBusier(slow, usual)).isFalse();
  }

  @Test
  void aBusyWorkerIsAvoidedAndLaterTriedAgain() {
    loads.heard(slow, 60);
    loads.heard(usual, 25);
    loads.forgetOld();
    assertThat(loads.isClearlyBusier(slow, usual)).isTrue();

    simulation.runFor(Duration.ofSeconds(2));
    loads.heard(usual, 25);
    loads.forgetOld();
    assertThat(loads.isClearlyBusier(usual, slow)).isTrue();
  }
}
