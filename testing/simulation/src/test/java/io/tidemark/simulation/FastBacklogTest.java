package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A paused sink's backlog takes about a hundredth of the disk each second. */
class FastBacklogTest {
  private static final int DISK_BYTES = 8 << 20;
  private static final int ROWS = 8;

  private final Payments one = new Payments(SimulatedCluster.Shape.small(1).withCoordinators(1));

  @Test
  void itIsDeletedBeforeTheDiskIsFull() {
    growBacklog(80);

    assertThat(one.query("SELECT state, error FROM tidemark.sinks"))
        .singleElement()
        .asString()
        .startsWith("stopped its backlog was about to fill a disk");
  }

  @Test
  void aBriefShortageSparesItIfThereWasRoom() {
    growBacklog(20);

    one.disk(0).setCapacity(one.disk(0).usedBytes() * 107 / 100);
    one.simulation.runFor(Duration.ofSeconds(15));

    assertThat(one.query("SELECT state FROM tidemark.sinks")).containsExactly("paused");
  }

  private void growBacklog(int seconds) {
    one.disk(0).setCapacity(DISK_BYTES);
    one.runAndWait("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    one.runAndWait("INSERT INTO notes SELECT n, '' FROM generate_series(1, %d) n".formatted(ROWS));
    one.runAndWait(
        "CREATE SINK out FROM notes WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'id')");
    one.runAndWait("ALTER SINK out PAUSE");
    for (int second = 0; second < seconds; second++) {
      for (int id = 1; id <= ROWS; id++) {
        var _ =
            one.session(0)
                .write(
                    "UPDATE notes SET body = repeat(md5('%d'), 220) WHERE id = %d"
                        .formatted(second, id),
                    0);
      }
      one.simulation.runFor(Duration.ofSeconds(1));
      assertThat(one.disk(0).usedBytes()).isLessThan(DISK_BYTES * 95L / 100);
    }
  }
}
