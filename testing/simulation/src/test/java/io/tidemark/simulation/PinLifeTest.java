package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PinLifeTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void aPinLapsesOnlyOnceItIsOldAndNoLongerRead() {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, new Bank().logs);
    simulation.runFor(Duration.ofSeconds(5));
    Session session = cluster.sessionOn(simulation.nodes().getLast());
    pin(session);
    Snapshot read = pin(session);
    assertThat(pinned(session)).hasSize(2);

    simulation.runFor(Duration.ofSeconds(700));
    assertThat(pinned(session)).hasSize(2);
    for (int statement = 0; statement < 3; statement++) {
      try (Snapshot.Hold _ = read.hold()) {
        simulation.runFor(Duration.ofSeconds(10));
      }
      simulation.runFor(Duration.ofSeconds(50));
      assertThat(pinned(session)).containsExactly(Long.toString(read.epoch()));
    }

    simulation.runFor(Duration.ofSeconds(20));
    assertThat(pinned(session)).isEmpty();
  }

  private Snapshot pin(Session session) {
    Snapshot snapshot = await(session.latest());
    await(session.cluster().pin(snapshot));
    simulation.runFor(Duration.ofSeconds(2));
    return snapshot;
  }

  private List<String> pinned(Session session) {
    String sql = "SELECT epoch FROM tidemark.pins WHERE holder = 'pin_epoch()'";
    return await(session.latest().thenCompose(snapshot -> session.query(sql, snapshot)));
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("a statement", Duration.ofSeconds(5), future::isDone);
    return future.join();
  }
}
