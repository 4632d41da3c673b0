package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two sources get the same load, on a node so slow that their epochs are full. */
class CriticalSourcesTest {
  private static final int PARTITIONS = 30;
  private static final int EVENTS_PER_SECOND = 4_000;
  private static final Duration EVENT_TIME = Duration.ofNanos(600_000);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Map<String, EventLog> logs =
      Map.of("clicks", new EventLog(PARTITIONS), "sales", new EventLog(PARTITIONS));
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Shape.small(1).withCoordinators(1), logs);
  private int salesPerClick = 1;
  private int sent;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void theCriticalSourceGoesFirstAndTheOtherGoesOn(boolean sourcesMeet, boolean afterAnOutage) {
    startSlowly(sourcesMeet);
    if (afterAnOutage) {
      load(10);
      simulation.nodes().forEach(SimulatedNode::restart);
    }
    load(15);

    long sold = count("sold");
    long clicked = count("clicked");
    load(15);
    assertThat(count("clicked") - clicked).isPositive().isLessThan((count("sold") - sold) / 5);

    simulation.nodes().forEach(SimulatedNode::restoreLoopSpeed);
    logs.values().forEach(log -> log.decodeBy(_ -> {}));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(count("clicked")).isEqualTo(sent);
    assertThat(count("sold")).isEqualTo(sent);
    if (sourcesMeet) {
      assertThat(count("total")).isEqualTo(2L * sent);
    }
  }

  @Test
  void aLightSourceKeepsInStepWithACriticalOnesBacklog() {
    salesPerClick = 401;
    startSlowly(false);
    define(
        "CREATE MATERIALIZED VIEW apart WITH (skew = 'allow') AS SELECT abs((SELECT max(payer) FROM clicks) - (SELECT max(payer) FROM sales))");
    long killedMillis = wallMillis();
    simulation.nodes().forEach(SimulatedNode::kill);
    load(90, killedMillis);
    simulation.nodes().forEach(SimulatedNode::start);
    load(10);

    for (int look = 0; look < 10; look++) {
      load(2);
      assertThat(count("apart")).isLessThan(5 * EVENTS_PER_SECOND);
    }
    assertThat(count("sold")).isLessThan(sent / 2);
  }

  private void startSlowly(boolean sourcesMeet) {
    simulation.runFor(Duration.ofSeconds(3));
    String source =
        "CREATE SOURCE %s (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')";
    define(source.formatted("clicks"));
    define(source.formatted("sales"));
    define("CREATE MATERIALIZED VIEW clicked AS SELECT count(*) FROM clicks");
    define(
        "CREATE MATERIALIZED VIEW sold WITH (priority = 'critical') AS SELECT count(*) FROM sales");
    if (sourcesMeet) {
      define(
          "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM (SELECT payer FROM clicks UNION ALL SELECT payer FROM sales) u");
    }
    load(2);
    simulation.nodes().forEach(node -> node.slowLoops("worker"::equals, Duration.ofMillis(100)));
    logs.values().forEach(log -> log.decodeBy(_ -> simulation.spend(EVENT_TIME)));
  }

  private void load(int seconds) {
    load(seconds, wallMillis());
  }

  private long wallMillis() {
    return simulation.nodes().getFirst().platform().clock().wallMillis();
  }

  private void load(int seconds, long fromMillis) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      long nowMillis = fromMillis + 100L * tick;
      for (int i = 0; i < EVENTS_PER_SECOND / 10; i++, sent++) {
        logs.get("sales").append(sent % PARTITIONS, nowMillis, sent, 0, 1L);
        if (sent % salesPerClick == 0) {
          logs.get("clicks").append(sent % PARTITIONS, nowMillis, sent, 0, 1L);
        }
      }
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private void define(String statement) {
    await(session().define(statement));
  }

  private long count(String view) {
    return Long.parseLong(
        await(session().query("TABLE " + view, await(session().latest()))).getFirst());
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", PATIENCE, operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
