package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** To delete what a sink has sent of a large write takes as much space as those rows have. */
class SinkOnFullDiskTest {
  private static final int ROWS = 3000;

  private final Payments one = new Payments(SimulatedCluster.Shape.small(1).withCoordinators(1));

  @Test
  void commitsGoOnWhileASinkSendsItsBacklog() {
    one.node(0).keepDiskReserve(256 << 10);
    one.node(0).restart();
    one.simulation.runFor(Duration.ofSeconds(5));
    one.runAndWait("CREATE TABLE loads (n int PRIMARY KEY, pad text)");
    one.runAndWait(
        "CREATE SINK out FROM loads WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'n')");
    one.runAndWait("ALTER SINK out PAUSE");
    one.runAndWait(
        "INSERT INTO loads SELECT n + $1, repeat('p', 1000) FROM generate_series(1, %d) n"
            .formatted(ROWS));
    one.simulation.runFor(Duration.ofSeconds(90));
    one.disk(0).root().delete("headroom");
    one.disk(0).setCapacity(one.disk(0).usedBytes());
    one.simulation.runFor(Duration.ofSeconds(10));
    String generation = "SELECT value FROM tidemark.decisions WHERE name = 'generation'";
    var before = one.query(generation);

    one.runAndWait("ALTER SINK out RESUME");
    one.simulation.runFor(Duration.ofSeconds(60));

    assertThat(one.cluster.topics.of("out")).hasSize(ROWS);
    assertThat(one.query(generation)).isEqualTo(before);
    one.runAndWait("DROP TABLE payments");

    one.disk(0).setCapacity(1 << 30);
    one.simulation.runFor(Duration.ofSeconds(60));
    assertThat(one.query("SELECT state, backlog_bytes FROM tidemark.sinks"))
        .containsExactly("running 0");
  }
}
