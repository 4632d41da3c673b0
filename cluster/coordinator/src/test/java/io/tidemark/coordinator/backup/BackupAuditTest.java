package io.tidemark.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.SimulatedObjectStore;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.BackupManifest.Point;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BackupAuditTest {
  @Test
  void whatIsCollectedDuringAPassIsNoLossButTheNewPointIsCheckedAtOnce() {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode(new NodeId("c"), _ -> {});
    node.start();
    Queue<Runnable> pool = new ArrayDeque<>();
    BackupAudit audit =
        new BackupAudit(
            new BackupContext(node.platform(), null, null, null, pool::add),
            new BackupPrefix(simulation.objectStore("empty")),
            null);
    Point earlier = new Point(2, 20, 200, 1);
    Point later = new Point(4, 40, 400, 3);

    assertThat(audit.step(earlier, earlier)).isEmpty();
    pool.remove().run();
    assertThat(audit.step(later, later)).isEmpty();

    assertThat(audit.step(later, later)).isEmpty();
    pool.remove().run();
    assertThat(audit.step(later, later)).isPresent();
  }

  @Test
  void aStoreThatKeepsFailingItsAuditIsShown() {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode(new NodeId("c"), _ -> {});
    node.start();
    SimulatedObjectStore store = simulation.objectStore("away");
    store.setFailingShare(1);
    BackupAudit audit =
        new BackupAudit(
            new BackupContext(node.platform(), null, null, null, Runnable::run),
            new BackupPrefix(store),
            null);
    Point point = new Point(2, 20, 200, 1);

    for (int pass = 0; pass < 3; pass++) {
      assertThat(audit.error()).isNull();
      assertThat(audit.step(point, point)).isEmpty();
      simulation.runFor(Duration.ofSeconds(21));
    }

    assertThat(audit.error()).startsWith("it cannot be read back");
  }
}
