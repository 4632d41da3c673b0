package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * At every epoch that a client has read, each topic equals its relation. Meanwhile nodes and
 * brokers fail, work moves, a view is replaced, rows fail, and writes take several epochs.
 */
@Tag("slow")
class SinksUnderFaultsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final String LOAD =
      """
      INSERT INTO loads SELECT $1, n, repeat('p', 2000) FROM (
        SELECT * FROM generate_series(0, 199) n UNION ALL SELECT * FROM generate_series(200, 399) n
        UNION ALL SELECT * FROM generate_series(400, 599) n) AS numbers (n)
      """;

  private static final List<Piped> SINKS =
      List.of(
          new Piped("balances", "*", "envelope = 'debezium', key = 'account'"),
          new Piped("flows", "account, worth, sent", "envelope = 'upsert', key = 'account'"),
          new Piped("top_flows", "*", "envelope = 'upsert', key = 'account', parallelism = 2"),
          new Piped("shaky", "*", "envelope = 'upsert', key = 'account', parallelism = 2"),
          new Piped("payers", "*", "envelope = 'append', parallelism = 3"),
          new Piped("load_sizes", "*", "envelope = 'upsert', key = 'load', parallelism = 1"));

  private final Bank bank = new Bank();
  private final Versions versions = new Versions();
  private final List<Sample> samples = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;

  private record Piped(String relation, String columns, String options) {}

  private record Sample(String relation, long epoch, List<String> rows) {}

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Math.ceilDiv(Integer.getInteger("seeds", 200), 50));
  }

  /** Returns a view that fails now and then, at other times in each version. */
  private static String shaky(int version) {
    return "CREATE OR REPLACE MATERIALIZED VIEW shaky AS SELECT account, balance / ((balance + %d) %% 50) AS x FROM balances"
        .formatted(version);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachChangeArrivesOnceAndInOrder(long seed) {
    start(seed);
    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    if (seed % 2 == 0) {
      nemesis.keepWorkMoving();
    }
    nemesis.start();
    cluster.topics.flaky = true;
    for (int step = 0; step < 400; step++) {
      work(step);
    }
    nemesis.heal();
    cluster.topics.flaky = false;
    cluster.topics.away = false;
    simulation.runFor(Duration.ofSeconds(40));
    sample(session());
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(
            query(
                "SELECT name, error FROM tidemark.sinks WHERE state <> 'running' OR backlog_bytes > 0"))
        .isSubsetOf("shaky_out its input is failing");
    assertThat(samples)
        .extracting(Sample::relation)
        .contains("balances", "flows", "payers", "load_sizes");
    for (Sample sample : samples) {
      assertThat(cluster.topics.rowsAt(sample.relation, sample.epoch))
          .as("%s at epoch %d", sample.relation, sample.epoch)
          .isEqualTo(sample.rows);
    }
    assertThat(cluster.topics.of("load_sizes"))
        .isNotEmpty()
        .allMatch(change -> change.after().endsWith(" 600"));
  }

  private void start(long seed) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 4 + (int) (seed % 3 / 2), bank.logs);
    simulation.runFor(Duration.ofSeconds(3));
    append(100);
    Bank.SCHEMA.forEach(this::define);
    define(shaky(0));
    define("CREATE MATERIALIZED VIEW payers AS SELECT payer FROM wires");
    define("CREATE TABLE loads (load bigint, n int, pad text, PRIMARY KEY (load, n))");
    define("CREATE MATERIALIZED VIEW wide AS SELECT load, n, pad || pad || pad AS pad FROM loads");
    define("CREATE MATERIALIZED VIEW load_sizes AS SELECT load, count(*) FROM loads GROUP BY load");
    for (Piped sink : SINKS) {
      define(
          "CREATE SINK %1$s_out FROM %1$s WITH (connector = 'simulated', topic = '%1$s', %2$s)"
              .formatted(sink.relation, sink.options));
    }
    var _ = await(session().write(LOAD, -1));
  }

  /** Statements may fail here. What counts is what clients then read. */
  private void work(int step) {
    append(1);
    cluster.topics.away = step % 150 > 120;
    Session session = cluster.anySession();
    if (session != null) {
      sample(session);
      var _ =
          switch (step % 60) {
            case 5, 35 -> versions.replace(session, new CompletableFuture<>());
            case 15, 45 -> session.define(shaky(step));
            case 25 -> session.write(LOAD, step);
            default -> null;
          };
    }
    simulation.runFor(Duration.ofMillis(100));
  }

  private void append(int events) {
    for (int i = 0; i < events; i++) {
      bank.logs.values().forEach(log -> log.append(simulation.random(), 0));
    }
  }

  private void sample(Session session) {
    var _ =
        session
            .latest()
            .thenAccept(snapshot -> {
              for (Piped sink : SINKS) {
                var _ =
                    session
                        .query("SELECT %s FROM %s".formatted(sink.columns, sink.relation), snapshot)
                        .thenAccept(
                            rows -> samples.add(new Sample(sink.relation, snapshot.epoch(), rows)));
              }
            });
  }

  private Session session() {
    return simulation.nodes().stream()
        .map(cluster::sessionOn)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  private void define(String sql) {
    var _ = await(session().define(sql));
  }

  private List<String> query(String sql) {
    Session session = session();
    return await(session.latest().thenCompose(snapshot -> session.query(sql, snapshot)));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", PATIENCE, operation::isDone);
    return operation.join();
  }
}
