package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sinks pass their limits again and again, while nodes and brokers fail. A keyed one's topic adds
 * up in the end. So does an appending one's, unless the commit log has its loss.
 */
@Tag("slow")
class SmallBacklogsUnderFaultsTest {
  private static final Map<String, String> KEYED =
      Map.of(
          "balances", "envelope = 'debezium', key = 'account'",
          "top_flows", "envelope = 'upsert', key = 'account', parallelism = 2");

  private final Bank bank = new Bank();
  private SimulatedCluster cluster;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Math.ceilDiv(Integer.getInteger("seeds", 200), 70));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aTopicAddsUpOrItsLossIsLogged(long seed) {
    Simulation simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 4, bank.logs);
    simulation.runFor(Duration.ofSeconds(3));
    Bank.SCHEMA.forEach(this::define);
    define("CREATE MATERIALIZED VIEW payers AS SELECT payer FROM wires");
    List<String> keyed = KEYED.keySet().stream().sorted().toList();
    keyed.forEach(relation -> sink(relation, KEYED.get(relation)));
    sink("payers", "envelope = 'append'");

    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    nemesis.start();
    cluster.topics.flaky = true;
    for (int phase = 0; phase < 8; phase++) {
      cluster.topics.away = phase % 2 == 0;
      int steps = phase == 4 && seed % 3 == 0 ? 200 : simulation.random().nextInt(10, 40);
      for (int step = 0; step < steps; step++) {
        bank.logs.values().forEach(log -> log.append(simulation.random(), 0));
        simulation.runFor(Duration.ofMillis(200));
      }
    }
    nemesis.heal();
    cluster.topics.flaky = false;
    simulation.runFor(Duration.ofSeconds(40));

    keyed.forEach(this::assertThatItAddsUp);
    if (RestoreTest.originOf(cluster.eventually(Session::latest))
        .epoch()
        .sinks()
        .getLast()
        .hasLostChanges()) {
      assertThat(query("SELECT error FROM tidemark.sinks WHERE name = 'payers_out'").getFirst())
          .startsWith("its backlog has passed max_backlog");
    } else {
      assertThatItAddsUp("payers");
    }
  }

  private void assertThatItAddsUp(String relation) {
    assertThat(cluster.topics.rowsAt(relation, Long.MAX_VALUE))
        .isNotEmpty()
        .isEqualTo(query("TABLE " + relation));
  }

  private void sink(String relation, String options) {
    define(
        "CREATE SINK %1$s_out FROM %1$s WITH (connector = 'simulated', topic = '%1$s', max_backlog = '1kB', %2$s)"
            .formatted(relation, options));
  }

  private void define(String sql) {
    var _ = cluster.eventually(session -> session.define(sql));
  }

  private List<String> query(String sql) {
    return cluster.eventually(
        session -> session.latest().thenCompose(epoch -> session.query(sql, epoch)));
  }
}
