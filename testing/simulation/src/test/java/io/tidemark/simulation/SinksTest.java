package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.simulation.SinkTopics.Change;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What sinks send, and when they wait, stop or are refused. */
class SinksTest {
  private static final String UPSERT = "envelope = 'upsert', key = 'id'";
  private static final String RATIOS =
      "CREATE OR REPLACE MATERIALIZED VIEW ratios AS SELECT id, %s AS r FROM stock GROUP BY id";
  private static final String PAYERS =
      "CREATE OR REPLACE MATERIALIZED VIEW payers AS SELECT payer FROM wires WHERE payer > %d";

  private final Bank bank = new Bank();
  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3), bank.logs);
  private final SinkTopics topics = nodes.cluster.topics;

  SinksTest() {
    run("CREATE TABLE stock (id BIGINT PRIMARY KEY, n BIGINT)");
    run("INSERT INTO stock VALUES (1, 10), (2, 20)");
  }

  @Test
  void aRowThatCameAndWentDuringAPauseIsSent() {
    sink("stock", UPSERT);
    run("ALTER SINK out PAUSE");
    run("INSERT INTO stock VALUES (3, 30)");
    run("DELETE FROM stock WHERE id = 3");
    assertThat(topics.of("out")).hasSize(2).allMatch(Change::isSnapshot);
    assertThat(status("state, backlog_bytes > 0")).isEqualTo("paused t");

    run("ALTER SINK out RESUME");

    assertThat(changes()).containsExactly("null > 3 30", "3 30 > null");
    assertThat(status("state, backlog_bytes")).isEqualTo("running 0");
  }

  @Test
  void writesGoOnWhileTheBrokersAreAwayForTenMinutesAndAreThenSent() {
    sink("stock", UPSERT);
    topics.away = true;
    for (int minute = 0; minute < 10; minute++) {
      run("UPDATE stock SET n = n + 1");
      nodes.simulation.runFor(Duration.ofMinutes(1));
    }
    assertThat(status("state")).isEqualTo("unreachable");

    topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(2));

    assertThat(changes()).hasSize(20);
    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).containsExactly("1 20", "2 30");
  }

  @Test
  void withoutASnapshotOnlyLaterChangesAreSent() {
    sink("stock", UPSERT + ", snapshot = 'false'");
    run("UPDATE stock SET n = 11 WHERE id = 1");

    assertThat(topics.of("out")).hasSize(1);
    assertThat(changes()).containsExactly("1 10 > 1 11");
  }

  @Test
  void aSinkWaitsWhileItsViewFailsAndThenSendsTheDifferenceToTheMendedVersion() {
    run(RATIOS.formatted("100 / max(n)"));
    sink("ratios", UPSERT);
    run("INSERT INTO stock VALUES (3, 0)");
    run("UPDATE stock SET n = 50 WHERE id = 1");
    assertThat(changes()).isEmpty();
    assertThat(status("state")).isEqualTo("waiting");

    run(RATIOS.formatted("100 / nullif(max(n), 0)"));

    assertThat(changes()).containsExactlyInAnyOrder("1 10 > 1 2", "null > 3 null");
    assertThat(topics.of("out").stream().map(Change::epoch).distinct()).hasSize(2);
  }

  @Test
  void aLargeSnapshotAndItsReplacementsSurviveAnOutageAndAreThenDeleted() {
    run("INSERT INTO stock SELECT n, n FROM generate_series(3, 120000) AS n");
    run(RATIOS.formatted("max(n)"));
    topics.away = true;
    sink("ratios", UPSERT + ", parallelism = 1, max_backlog = '1kB'");
    run(RATIOS.formatted("least(max(n), 119999)"));
    run(RATIOS.formatted("max(n)"));
    assertThat(status("state")).isEqualTo("unreachable");

    topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(60));

    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).hasSize(120_000);
    assertThat(changes())
        .containsExactly("120000 120000 > 120000 119999", "120000 119999 > 120000 120000");
    assertThat(
            nodes.query(
                "SELECT DISTINCT relation FROM tidemark.storage WHERE purpose = 'live rows' AND memory_bytes > 500000"))
        .isSubsetOf("stock", "ratios");
  }

  @Test
  void anAppendingSinkTakesAReplacementOnlyIfThatKeepsEveryRow() {
    IntStream.range(0, 200)
        .forEach(_ -> bank.logs.get("wires").append(nodes.simulation.random(), 0));
    run(Bank.SCHEMA.getFirst());
    run(PAYERS.formatted(4));
    sink("payers", "envelope = 'append'");

    assertThatThrownBy(() -> run(PAYERS.formatted(6))).hasMessageContaining("would lose rows");
    run(PAYERS.formatted(2));

    assertThat(changes()).isNotEmpty().isSubsetOf("null > 3", "null > 4");
    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).isEqualTo(nodes.query("TABLE payers"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neitherWideningAColumnThatItLacksNorLeavingOutItsSnapshotNeedsHistory(boolean snapshot) {
    EventLog wires = bank.logs.get("wires");
    run(Bank.SCHEMA.getFirst());
    run(PAYERS.formatted(0));
    wires.append(0, 0, 0, 1);
    nodes.simulation.runFor(Duration.ofSeconds(2));
    if (!snapshot) {
      wires.expireAll();
    }
    sink("wires", "envelope = 'append', snapshot = '%s'".formatted(snapshot));
    run("ALTER SOURCE wires ADD COLUMN fee INT");
    wires.append(0, 1, 0, 1);
    nodes.simulation.runFor(Duration.ofSeconds(2));
    wires.expireAll();

    var widened = nodes.session(0).define("ALTER SOURCE wires ALTER COLUMN fee TYPE BIGINT");
    for (int payer = 2; payer < 200; payer++) {
      wires.append(0, payer, 0, 1);
      nodes.simulation.runFor(Duration.ofMillis(5));
    }
    nodes.simulation.runFor(Duration.ofSeconds(3));

    assertThat(widened).isCompleted();
    assertThat(topics.rowsAt("out", Long.MAX_VALUE))
        .isEqualTo(
            IntStream.range(snapshot ? 0 : 1, 200).mapToObj(n -> n + " 0 1").sorted().toList());
  }

  @Test
  void copiesOfOneRowMayFillSeveralTransactions() {
    run(
        "CREATE MATERIALIZED VIEW ones AS SELECT a * b / (a * b) AS one FROM generate_series(1, 600) a, generate_series(1, 500) b");
    sink("ones", "envelope = 'append'");

    assertThat(topics.of("out")).hasSize(300_000);
  }

  @ParameterizedTest
  @CsvSource({
    "numeric, price || ' EUR', false",
    "numeric, (price * 2)::text, false",
    "numeric, scale(price), false",
    "numeric, price * 2 > 10, true",
    "'numeric(9, 2)', (price * 2)::text, true",
    "float8, price::text, false",
    "interval, extract(day FROM price), false",
    "jsonb, price ->> 0, false",
    "int, price || ' EUR', true"
  })
  void aKeyDoesNotSettleAColumnThatTellsItsEqualValuesApart(
      String type, String label, boolean isUnique) {
    run("CREATE TABLE offers (id INT PRIMARY KEY, price %s)".formatted(type));
    run(
        "CREATE MATERIALIZED VIEW v AS SELECT price, %s AS label, count(*) FROM offers GROUP BY 1, 2"
            .formatted(label));
    String options = "envelope = 'upsert', key = 'price'";

    if (isUnique) {
      sink("v", options);
      assertThat(status("state")).isEqualTo("running");
    } else {
      assertThatThrownBy(() -> sink("v", options)).hasMessageContaining("not known to be unique");
    }
  }

  @Test
  void aKeyIsProvenOverAViewThatIsOlderThanAColumn() {
    run(
        "CREATE MATERIALIZED VIEW v AS SELECT 'a' AS tag, id FROM stock UNION ALL SELECT 'b', id FROM stock");
    run("ALTER TABLE stock ADD COLUMN more INT NOT NULL DEFAULT 0");

    sink("v", "envelope = 'upsert', key = 'tag, id'");

    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).isEqualTo(nodes.query("TABLE v"));
  }

  @Test
  void aSinkStopsIfTheBrokersHaveLostItsPosition() {
    sink("stock", UPSERT);
    topics.forgetPositions();
    run("DELETE FROM stock");

    assertThat(status("state, error")).startsWith("stopped the brokers no longer know");
  }

  @Test
  void definitionsThatCouldSendWrongRecordsAreRefused() {
    assertThatThrownBy(() -> sink("stock", "envelope = 'append'"))
        .hasMessageContaining("can change or leave");
    assertThatThrownBy(() -> sink("stock", "envelope = 'upsert', key = 'n'"))
        .hasMessageContaining("must include [id]");
    assertThatThrownBy(() -> sink("stock", "envelope = 'debezium'"))
        .hasMessageContaining("\"key\" is required");
    run(RATIOS.formatted("max(n)"));
    sink("ratios", UPSERT);
    assertThatThrownBy(() -> run(RATIOS.formatted("sum(n)")))
        .hasMessageContaining("must keep the type bigint");
    assertThatThrownBy(() -> run(RATIOS.formatted("n") + ", n"))
        .hasMessageContaining("not known to be unique");
    assertThatThrownBy(() -> run("DROP MATERIALIZED VIEW ratios"))
        .hasMessageContaining("sink out depends on it");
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

  private List<String> changes() {
    return topics.of("out").stream()
        .filter(change -> !change.isSnapshot())
        .map(change -> change.before() + " > " + change.after())
        .toList();
  }
}
