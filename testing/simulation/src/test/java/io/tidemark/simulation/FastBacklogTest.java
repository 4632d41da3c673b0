package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A paused sink's backlog takes about a hundredth of the disk each second. */
class FastBacklogTest {
  private static final int DISK_BYTES = 8 << 20;
  private static final int ROWS = 8;

  private final Bank bank = new Bank();
  private final Payments one =
      new Payments(SimulatedCluster.Shape.small(1).withCoordinators(1), bank.logs);

  @Test
  void itIsFoldedBeforeTheDiskIsFull() {
    createSink("");
    one.runAndWait("ALTER SINK out PAUSE");
    rewrite(120);
    assertThat(one.query("SELECT backlog_bytes < %d FROM tidemark.sinks".formatted(DISK_BYTES / 8)))
        .containsExactly("t");

    one.runAndWait("ALTER SINK out RESUME");
    one.simulation.runFor(Duration.ofSeconds(20));

    assertThat(one.cluster.topics.rowsAt("out", Long.MAX_VALUE))
        .isEqualTo(one.query("TABLE notes"));
  }

  @Test
  void aSlowSinkFoldsToo() {
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    createSink(", parallelism = 1");
    one.cluster.topics.thaw = thaw;
    rewrite(120);

    thaw.complete(true);
    one.simulation.runFor(Duration.ofSeconds(20));

    assertThat(one.cluster.topics.rowsAt("out", Long.MAX_VALUE))
        .isEqualTo(one.query("TABLE notes"));
  }

  @Test
  void anAppendingSinksIsDeletedBeforeTheDiskIsFull() {
    appendWhilePaused(80);

    assertThat(one.query("SELECT state, error FROM tidemark.sinks"))
        .singleElement()
        .asString()
        .startsWith("stopped its backlog was about to fill a disk");
  }

  @Test
  void aBriefShortageSparesItIfThereWasRoom() {
    appendWhilePaused(20);

    one.disk(0).setCapacity(one.disk(0).usedBytes() * 107 / 100);
    one.simulation.runFor(Duration.ofSeconds(15));

    assertThat(one.query("SELECT state FROM tidemark.sinks")).containsExactly("paused");
  }

  private void appendWhilePaused(int seconds) {
    one.disk(0).setCapacity(DISK_BYTES);
    one.runAndWait(Bank.SCHEMA.getFirst());
    one.runAndWait(
        "CREATE MATERIALIZED VIEW v AS SELECT repeat(md5(payer::text), 220) AS body FROM wires");
    one.runAndWait(
        "CREATE SINK out FROM v WITH (connector = 'simulated', topic = 'out', envelope = 'append')");
    one.runAndWait("ALTER SINK out PAUSE");
    for (int second = 0; second < seconds; second++) {
      for (int payer = 0; payer < 2 * ROWS; payer++) {
        bank.logs.get("wires").append(0, payer, 0, 1);
      }
      one.simulation.runFor(Duration.ofSeconds(1));
      assertThat(one.disk(0).usedBytes()).isLessThan(DISK_BYTES * 95L / 100);
    }
  }

  private void createSink(String options) {
    one.disk(0).setCapacity(DISK_BYTES);
    one.runAndWait("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    one.runAndWait("INSERT INTO notes SELECT n, '' FROM generate_series(1, %d) n".formatted(ROWS));
    one.runAndWait(
        "CREATE SINK out FROM notes WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'id'%s)"
            .formatted(options));
  }

  private void rewrite(int seconds) {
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
