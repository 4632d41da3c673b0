package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever keeps a sink from sending, its topic adds up in the end, or it shows its loss. */
class SinkBacklogsTest {
  private static final String UPSERT = "envelope = 'debezium', key = 'id', max_backlog = '1kB'";
  private static final String APPEND = "envelope = 'append', max_backlog = '1kB', parallelism = 1";

  private final Bank bank = new Bank();
  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3), bank.logs);
  private final SinkTopics topics = nodes.cluster.topics;

  @ParameterizedTest
  @ValueSource(strings = {"outage", "pause", "restart", "replacement"})
  void aKeyedSinksBacklogIsFoldedAndThenSent(String trouble) {
    String view = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n + %d AS n FROM stock";
    createStock();
    run(view.formatted(0));
    sink("v", UPSERT);
    topics.away = !trouble.equals("pause");
    run("ALTER SINK out " + (topics.away ? "RESUME" : "PAUSE"));
    for (int round = 0; round < 30; round++) {
      run("UPDATE stock SET n = n - 1");
      if (round == 10 && trouble.equals("restart")) {
        nodes.startOn(nodes.copyDisks());
      } else if (round == 10 && trouble.equals("replacement")) {
        run(view.formatted(1000));
      }
    }
    run("DELETE FROM stock WHERE id % 2 = 0");
    nodes.simulation.runFor(Duration.ofMinutes(1));
    assertThat(status("backlog_bytes < 50000")).isEqualTo("t");

    topics.away = false;
    run("ALTER SINK out RESUME");
    nodes.simulation.runFor(Duration.ofSeconds(10));
    assertThatTheTopicEquals("v");

    int sent = topics.of("out").size();
    run("INSERT INTO stock VALUES (0, 0)");
    run("DELETE FROM stock WHERE id = 0");
    assertThat(topics.of("out")).hasSize(sent + 2);
  }

  @Test
  void aSinkThatHasWaitedSendsADifferenceOfAnySize() {
    createStock();
    run("CREATE MATERIALIZED VIEW v AS SELECT id, 100 / max(n) AS r FROM stock GROUP BY id");
    sink("v", UPSERT);
    run("INSERT INTO stock VALUES (0, 0)");
    run("INSERT INTO stock SELECT n, n FROM generate_series(1000, 5000) n");
    assertThat(status("state")).isEqualTo("waiting");

    run("DELETE FROM stock WHERE id = 0");
    nodes.simulation.runFor(Duration.ofSeconds(5));

    assertThatTheTopicEquals("v");
  }

  @Test
  void whatAnAppendingSinkStoredWhileItWaitedDoesNotCountInAnOutage() {
    Bank.SCHEMA.subList(0, 2).forEach(this::run);
    run(
        "CREATE MATERIALIZED VIEW v AS SELECT payer FROM wires UNION ALL SELECT payer FROM cheques");
    sink("v", APPEND);
    bank.logs.get("cheques").setReachable(false);
    nodes.simulation.runFor(Duration.ofSeconds(10));
    wire(0, 2000);
    assertThat(status("state")).isEqualTo("waiting");

    topics.away = true;
    bank.logs.get("cheques").setReachable(true);
    nodes.simulation.runFor(Duration.ofMinutes(1));
    topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(5));

    assertThatTheTopicEquals("v");
  }

  @Test
  void whatItStoredBeforeAWaitCountsDuringIt() {
    Bank.SCHEMA.subList(0, 2).forEach(this::run);
    run(
        "CREATE MATERIALIZED VIEW v AS SELECT payer FROM wires UNION ALL SELECT payer FROM cheques");
    sink("v", "envelope = 'append'");
    topics.away = true;
    wire(0, 2000);
    bank.logs.get("cheques").setReachable(false);
    nodes.simulation.runFor(Duration.ofSeconds(40));
    wire(2000, 2001);
    assertThat(nodes.query("SELECT state FROM tidemark.relations WHERE name = 'v'"))
        .containsExactly("behind");
    assertThat(status("state")).isNotEqualTo("stopped");

    run("ALTER SINK out SET (max_backlog = '1kB')");

    assertThat(status("state")).isEqualTo("stopped");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 60})
  void anAppendingSinkIsGivenUpOnlyAfterALongOutage(int seconds) {
    run(Bank.SCHEMA.getFirst());
    run("CREATE MATERIALIZED VIEW v AS SELECT payer FROM wires");
    sink("v", APPEND);
    topics.away = seconds > 0;
    wire(0, 2000);
    nodes.simulation.runFor(Duration.ofSeconds(seconds));
    topics.away = false;
    wire(2000, 2001);
    nodes.simulation.runFor(Duration.ofSeconds(5));

    if (seconds < 60) {
      assertThatTheTopicEquals("v");
      return;
    }
    assertThat(status("state, error"))
        .startsWith("stopped its backlog has passed max_backlog")
        .endsWith("drop it and create it again on an empty topic");
    assertThatThrownBy(() -> run("ALTER SINK out RESUME")).hasMessageContaining("new snapshot");
    assertThat(topics.of("out")).isEmpty();
    run("DROP SINK out");
    run(
        "CREATE SINK out FROM v WITH (connector = 'simulated', topic = 'empty', %s)"
            .formatted(APPEND));
    assertThat(topics.rowsAt("empty", Long.MAX_VALUE)).isEqualTo(nodes.query("TABLE v"));
  }

  private void createStock() {
    run("CREATE TABLE stock (id BIGINT PRIMARY KEY, n BIGINT)");
    run("INSERT INTO stock SELECT n, 100 FROM generate_series(1, 200) n");
  }

  private void wire(int from, int to) {
    IntStream.range(from, to).forEach(payer -> bank.logs.get("wires").append(0, payer, 0, 1));
    nodes.simulation.runFor(Duration.ofSeconds(3));
  }

  private void assertThatTheTopicEquals(String relation) {
    assertThat(status("state, backlog_bytes, error")).isEqualTo("running 0 null");
    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).isEqualTo(nodes.query("TABLE " + relation));
  }

  private void sink(String relation, String options) {
    run(
        "CREATE SINK out FROM %s WITH (connector = 'simulated', topic = 'out', %s)"
            .formatted(relation, options));
  }

  private void run(String sql) {
    nodes.runAndWait(sql);
  }

  private String status(String columns) {
    return nodes.query("SELECT %s FROM tidemark.sinks".formatted(columns)).getFirst();
  }
}
