package io.tidemark.worker.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupReportsTest {
  private final Simulation simulation = new Simulation(1);
  private final List<ToCoordinator> passedOn = new ArrayList<>();

  @Test
  void oneWorkersProgressDoesNotWaitForTheSlowest() {
    SimulatedNode relay = simulation.addNode(new NodeId("relay"), _ -> {});
    relay.start();
    GroupReports reports =
        new GroupReports(
            relay.platform().clock(), relay.platform().newLoop("control"), passedOn::add);
    reports.add(new NodeId("quick"), stored(1));
    reports.add(new NodeId("slow"), stored(1));
    simulation.runFor(Duration.ofMillis(200));
    passedOn.clear();

    reports.add(new NodeId("quick"), stored(2));
    simulation.runFor(Duration.ofMillis(21));

    assertThat(passedOn).hasSize(1);
  }

  private static ToWorker.Report stored(long epoch) {
    return new ToWorker.Report(
        new ToCoordinator.WakeUp(epoch), false, new ToWorker.Progress(epoch, 0));
  }
}
