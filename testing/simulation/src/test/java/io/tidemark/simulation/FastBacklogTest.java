package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A paused sink's backlog takes about a hundredth of the disk each second. */
class FastBacklogTest {
  private final Payments one = new Payments(SimulatedCluster.Shape.small(1).withCoordinators(1));

  @Test
  void itIsDeletedBeforeAWriteIsRefused() {
    growBacklog(170);

    assertThat(one.query("SELECT state, error FROM tidemark.sinks"))
        .singleElement()
        .asString()
        .startsWith("stopped its backlog was about to fill a disk");
  }

  @Test
  void aBriefShortageSparesItIfThereWasRoom() {
    growBacklog(30);

    one.disk(0).setCapacity(one.disk(0).usedBytes() * 107 / 100);
    one.simulation.runFor(Duration.ofSeconds(15));

    assertThat(one.query("SELECT state FROM tidemark.sinks")).containsExactly("paused");
  }

  private void growBacklog(int updates) {
    one.disk(0).setCapacity(2 << 20);
    one.runAndWait("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    one.runAndWait("INSERT INTO notes SELECT n, '' FROM generate_series(1, 7) n");
    one.runAndWait(
        "CREATE SINK out FROM notes WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'id')");
    one.runAndWait("ALTER SINK out PAUSE");
    for (int n = 0; n < updates; n++) {
      one.runAndWait("UPDATE notes SET body = repeat(md5('%d'), 32)".formatted(n));
    }
  }
}
