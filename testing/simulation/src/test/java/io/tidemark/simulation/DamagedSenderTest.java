package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DamagedSenderTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void sendersWhoseSegmentsAreDamagedKeepTheirRowsAndWriteThemAgain() {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, new Bank().logs);
    simulation.runFor(Duration.ofSeconds(5));
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    await(session.define("CREATE TABLE t (id bigint PRIMARY KEY, body text)"));
    for (long first = 0; first < 8000; first += 200) {
      String sql = "INSERT INTO t SELECT $1 + i, repeat('x', 1000) FROM generate_series(1, 200) i";
      await(session.write(sql, first));
      simulation.runFor(Duration.ofSeconds(1));
    }
    simulation.runFor(Duration.ofSeconds(60));

    for (SimulatedNode sender : simulation.nodes().subList(0, 2)) {
      sender.disk().paths().stream()
          .filter(path -> path.endsWith(".segment"))
          .forEach(path -> sender.disk().flipByte(path, 20));
    }
    SimulatedNode receiver = simulation.nodes().getLast();
    receiver.kill();
    receiver.disk().wipe();
    receiver.start();
    simulation.runFor(Duration.ofSeconds(60));
    simulation.nodes().get(1).kill();

    await(session.write("INSERT INTO t VALUES ($1, '')", 0));
    assertThat(await(session.query("SELECT count(*) FROM t", await(session.latest()))))
        .containsExactly("8001");
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("a statement", Duration.ofMinutes(1), future::isDone);
    return future.join();
  }
}
