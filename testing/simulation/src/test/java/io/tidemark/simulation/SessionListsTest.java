package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionListsTest {
  @Test
  void readersWhoAskDuringOneListOfSessionsShareTheNext() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster nodes = new SimulatedCluster(simulation, 3, new Bank().logs);
    simulation.runFor(Duration.ofSeconds(5));
    Cluster gateway = nodes.sessionOn(simulation.nodes().getFirst()).cluster();
    Snapshot epoch = gateway.newest();
    List<CompletableFuture<Batch>> reads = new ArrayList<>();
    AtomicInteger lists = new AtomicInteger();
    gateway.serve(_ -> {
      if (lists.incrementAndGet() == 1) {
        IntStream.range(0, 400).forEach(_ -> reads.add(epoch.rows(SystemRelations.SESSIONS)));
      }
      return CompletableFuture.completedFuture(List.of());
    });

    reads.add(epoch.rows(SystemRelations.SESSIONS));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(reads).hasSize(401).allSatisfy(read -> assertThat(read).isCompleted());
    assertThat(lists).hasValue(2);
  }
}
