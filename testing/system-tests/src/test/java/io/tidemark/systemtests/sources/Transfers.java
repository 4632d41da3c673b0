package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.Waiting;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Clients that move units between the tables {@code stock} and {@code reserved}, and others that
 * keep adding them up in Tidemark.
 */
final class Transfers implements AutoCloseable {
  static final int ITEMS = 20_000;
  static final String TOTAL = String.valueOf(100L * ITEMS);
  static final String SUM_OF_TABLES =
      "SELECT (SELECT coalesce(sum(units), 0) FROM stock) + (SELECT coalesce(sum(units), 0) FROM reserved)";

  private final PostgresRig rig;
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<String> wrong = new ConcurrentLinkedQueue<>();
  private final Queue<String> refusals = new ConcurrentLinkedQueue<>();
  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong writes = new AtomicLong();
  private volatile boolean isOver;

  private interface Step {
    void take(Connection connection) throws SQLException;
  }

  Transfers(PostgresRig rig) throws SQLException {
    this.rig = rig;
    rig.upstream(
        "CREATE TABLE stock (item int PRIMARY KEY, units bigint NOT NULL)",
        "CREATE TABLE reserved (id bigserial PRIMARY KEY, item int, units bigint)",
        "INSERT INTO stock SELECT i, 100 FROM generate_series(1, %d) i".formatted(ITEMS));
    for (int client = 0; client < 2; client++) {
      repeat(rig::connectUpstream, this::transfer, _ -> {});
    }
  }

  /** Each kind locks {@code reserved} before {@code stock}, as the large transactions do. */
  private void transfer(Connection connection) throws SQLException {
    int item = ThreadLocalRandom.current().nextInt(1, ITEMS);
    String sql =
        switch (item % 4) {
          case 0 ->
              """
              WITH gone AS (DELETE FROM reserved WHERE id = (SELECT min(id) FROM reserved) RETURNING item, units)
              UPDATE stock SET units = stock.units + gone.units FROM gone WHERE stock.item = gone.item\
              """;
          case 1 -> "UPDATE reserved SET id = DEFAULT WHERE id = (SELECT max(id) FROM reserved)";
          default ->
              "INSERT INTO reserved (item, units) VALUES (%d, 3); UPDATE stock SET units = units - 3 WHERE item = %<d"
                  .formatted(item);
        };
    PostgresRig.run(connection, sql, "SELECT pg_sleep(0.002)");
    writes.incrementAndGet();
  }

  /** Has a client of each node ask for the total. */
  void watch(String query) {
    for (int node = 0; node < rig.cluster.members().size(); node++) {
      String url = rig.cluster.jdbcUrl(node);
      repeat(
          () -> DriverManager.getConnection(url),
          connection -> {
            List<String> total = Rows.of(connection, query);
            if (!total.equals(List.of(TOTAL))) {
              wrong.add(query + " gave " + total);
            }
            reads.incrementAndGet();
          },
          refusal -> refusals.add(query + ": " + refusal));
    }
  }

  private void repeat(
      Waiting.Request<Connection> opener, Step step, Consumer<SQLException> onError) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              while (!isOver) {
                try (Connection connection = opener.send()) {
                  while (!isOver) {
                    step.take(connection);
                    pause();
                  }
                } catch (SQLException e) {
                  onError.accept(e);
                  pause();
                }
              }
            }));
  }

  /** Leaves the CPUs to the nodes. */
  private static void pause() {
    eventually().pollDelay(Duration.ofMillis(10)).until(() -> true);
  }

  /** Returns once both kinds of clients have gone on, and Tidemark has heard of that. */
  void awaitProgress() throws SQLException {
    long written = writes.get();
    eventually().until(() -> writes.get() > written + 50);
    var _ =
        Waiting.firstAnswer(
            () -> {
              rig.catchUp();
              return true;
            },
            "57P03",
            "40001");
    long read = reads.get();
    eventually().until(() -> reads.get() > read + 20 || !wrong.isEmpty());
    assertThat(wrong).isEmpty();
  }

  List<String> refusals() {
    return List.copyOf(refusals);
  }

  @Override
  public void close() {
    isOver = true;
    threads.forEach(Uninterruptibles::joinUninterruptibly);
    assertThat(wrong).isEmpty();
  }
}
