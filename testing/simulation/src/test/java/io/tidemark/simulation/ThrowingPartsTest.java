package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever throws, on the leader or in a lane, costs its own relation and no other. */
class ThrowingPartsTest {
  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
  private final EventLog cheques = bank.logs.get("cheques");

  ThrowingPartsTest() {
    simulation.runFor(Duration.ofSeconds(3));
    define("CREATE TABLE notes (id BIGINT PRIMARY KEY, topic BIGINT)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "monitor",
        "latest",
        "sighting",
        "look",
        "planned",
        "orders",
        "after",
        "reader",
        "poll",
        "recursion"
      })
  void aConnectorThatThrowsCostsOnlyItsSourceAndLosesNothing(String method) {
    cheques.throwing.add("keeper");
    for (String source : List.of("cheques", "wires")) {
      define(
          "CREATE SOURCE %s (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')"
              .formatted(source),
          "CREATE MATERIALIZED VIEW all_%1$s AS SELECT count(*) FROM %1$s".formatted(source));
    }
    appendToBoth();
    cheques.throwing.add(method);
    if (List.of("monitor", "reader").contains(method)) {
      simulation.nodes().forEach(SimulatedNode::crash);
      simulation.nodes().forEach(SimulatedNode::restart);
    }
    appendToBoth();
    simulation.runFor(Duration.ofSeconds(20));
    appendToBoth();

    long written =
        cluster.eventually(session -> session.write("INSERT INTO notes VALUES ($1, 7)", 1));
    assertThat(written).isOne();
    assertThat(query("TABLE all_wires")).containsExactly("3");

    cheques.throwing.clear();
    define("ALTER SOURCE cheques RESUME");
    simulation.runFor(Duration.ofSeconds(65));
    assertThat(query("TABLE all_cheques")).containsExactly("3");
  }

  @Test
  void aSinkWhoseCheckThrowsIsRefused() {
    cheques.throwing.add("target");

    assertThatThrownBy(() ->
            define(
                "CREATE SINK out FROM notes WITH (connector = 'simulated', topic = 'cheques', envelope = 'upsert', key = 'id')"))
        .hasMessageContaining("a bug in target");
    assertThat(query("SELECT count(*) FROM notes")).containsExactly("0");
  }

  private void appendToBoth() {
    cheques.append(0, 1, 1, 1);
    bank.logs.get("wires").append(0, 1, 1, 1);
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void define(String... statements) {
    for (String ddl : statements) {
      var _ = cluster.eventually(session -> session.define(ddl));
    }
  }

  private List<String> query(String sql) {
    Snapshot latest = cluster.eventually(Session::latest);
    return cluster.eventually(session -> session.query(sql, latest));
  }
}
