package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deliveries wait for a view that fills the disk. Sales must not run ahead of them. */
class HeldSourceTest {
  private static final int TICKS_PER_SECOND = 10;

  private final EventLog deliveries = new EventLog(1);
  private final EventLog sales = new EventLog(1);
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Shape.small(1).withCoordinators(1),
          Map.of("deliveries", deliveries, "sales", sales));
  private long sent;

  @ParameterizedTest
  @CsvSource({"critical, false", "critical, true", "normal, false", "normal, true"})
  void aViewOverBothIsInStepOrCannotBeRead(String priority, boolean salesHaveAView) {
    defineStock(priority);
    if (salesHaveAView) {
      define("CREATE MATERIALIZED VIEW sold AS SELECT count(*) FROM sales");
    }
    awaitHold();

    assertThat(stockDuring(12)).allMatch(stock -> stock >= -2 * TICKS_PER_SECOND);
    assertThat(areDeliveriesHeld()).isTrue();
    assertThat(epochsInASecond())
        .as("a wait is no backlog, which would lengthen epochs")
        .isGreaterThan(5);
    if (salesHaveAView && priority.equals("normal")) {
      assertThat(read("sold").getFirst()).isGreaterThan(sent - 2 * TICKS_PER_SECOND);
    }

    define("DROP MATERIALIZED VIEW hog");
    assertThat(stockDuring(10)).allMatch(stock -> stock >= -2 * TICKS_PER_SECOND);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(read("stock")).containsExactly(0L);
  }

  @Test
  void aPartnerWithABacklogOfItsOwnGoesOnBesideAHeldCriticalSource() {
    defineStock("normal");
    define(
        "CREATE MATERIALIZED VIEW delivered WITH (priority = 'critical') AS SELECT count(*) FROM deliveries");
    awaitHold();
    stockDuring(8);

    var _ = session().define("CREATE MATERIALIZED VIEW sold AS SELECT count(*) FROM sales");
    stockDuring(10);

    assertThat(areDeliveriesHeld()).isTrue();
    assertThat(read("sold").getFirst()).isGreaterThan(sent - 2 * TICKS_PER_SECOND);
  }

  private void defineStock(String priority) {
    simulation.runFor(Duration.ofSeconds(3));
    String source =
        "CREATE SOURCE %s (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')";
    define(source.formatted("deliveries"));
    define(source.formatted("sales"));
    define(
        "CREATE MATERIALIZED VIEW hog AS SELECT payer, max(repeat(md5(payer::text), 60)) FROM deliveries GROUP BY 1");
    define(
        """
        CREATE MATERIALIZED VIEW stock WITH (priority = '%s') AS SELECT sum(n) FROM (
          SELECT amount AS n FROM deliveries UNION ALL SELECT -amount FROM sales) AS moves\
        """
            .formatted(priority));
  }

  private void awaitHold() {
    stockDuring(40);
    simulation.nodes().forEach(node -> node.disk().setCapacity(node.disk().usedBytes() * 2));
    for (int seconds = 0; !areDeliveriesHeld(); seconds++) {
      assertThat(seconds).as("seconds until the hold").isLessThan(90);
      stockDuring(1);
    }
  }

  /**
   * Sends a delivery, its sale and some empty deliveries at each tick, and returns the answers that
   * were given.
   */
  private List<Long> stockDuring(int seconds) {
    List<Long> answers = new ArrayList<>();
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++, sent++) {
      for (int i = 0; i < 20; i++) {
        deliveries.append(0, wallMillis(), 20 * sent + i, 0, i == 0 ? 1L : 0L);
      }
      sales.append(0, wallMillis(), sent, 0, 1L);
      simulation.runFor(Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND));
      answers.addAll(read("stock"));
    }
    return answers;
  }

  /** Returns the view's value, or nothing if it is refused. */
  private List<Long> read(String view) {
    CompletableFuture<List<String>> rows =
        session().query("TABLE " + view, await(session().latest()));
    return await(rows.exceptionally(_ -> List.of())).stream()
        .filter(row -> !row.equals("NULL"))
        .map(Long::parseLong)
        .toList();
  }

  private long epochsInASecond() {
    long before = await(session().latest()).epoch();
    stockDuring(1);
    return await(session().latest()).epoch() - before;
  }

  private boolean areDeliveriesHeld() {
    String sql = "SELECT name FROM tidemark.sources WHERE error LIKE 'it waits%hog'";
    return await(session().query(sql, await(session().latest()))).contains("deliveries");
  }

  private long wallMillis() {
    return simulation.nodes().getFirst().platform().clock().wallMillis();
  }

  private void define(String statement) {
    await(session().define(statement));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofMinutes(1), operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
