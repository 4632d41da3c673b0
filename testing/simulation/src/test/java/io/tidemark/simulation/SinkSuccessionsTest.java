package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a handover the topic adds up to the new sink's relation, or it is refused with a way on.
 */
class SinkSuccessionsTest {
  private static final String DROP = "DROP SINK out";
  private static final String WIDEN = "ALTER SOURCE wires ALTER COLUMN fee TYPE BIGINT";
  private static final String KEYED = "envelope = 'upsert', key = 'payer'";

  private final Bank bank = new Bank();
  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3), bank.logs);
  private int token;

  SinkSuccessionsTest() {
    run(Bank.SCHEMA.getFirst());
    run("ALTER SOURCE wires ADD COLUMN fee INT");
    wire(1, 1);
    wire(2, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacementOfTheViewOrOfOneBelowIsCommittedFirst(boolean isBelow) {
    run("CREATE VIEW base AS SELECT * FROM wires");
    start("AS SELECT payer, max(amount) AS top FROM base GROUP BY payer", KEYED);
    String replace =
        isBelow
            ? "CREATE OR REPLACE VIEW base AS SELECT * FROM wires WHERE payer > 1"
            : view("AS SELECT payer, max(amount * 2) AS top FROM base GROUP BY payer");

    refuses("commit the replacement first", DROP, replace, successor(KEYED));
    refuses("commit the replacement first", replace, DROP, successor(KEYED));
    run(replace);
    commit(DROP, successor(KEYED));

    assertThatTheTopicAddsUp();
  }

  @ParameterizedTest
  @CsvSource({"fail, true", "skip, true", "skip, false", "fail, false"})
  void anOverflowIsMendedInThreeSteps(String onError, boolean isKeyed) {
    String query =
        "WITH (on_error = '%s') AS SELECT payer, %s FROM wires %%s %s"
            .formatted(
                onError,
                isKeyed
                    ? "max(coalesce(fee, 3) * amount::int) AS total"
                    : "coalesce(fee, 3) * amount::int AS total",
                isKeyed ? "GROUP BY payer" : "");
    String options = isKeyed ? KEYED : "envelope = 'append'";
    start(query.formatted(""), options);
    wire(3, 2_000_000_000);
    wire(4, 4);

    refuses("WHERE leaves the failing rows out", DROP, WIDEN, successor(options));
    run(view(query.formatted("WHERE amount < 1000")));
    commit(DROP, WIDEN, successor(options));
    run(view(query.formatted("")));

    assertThatTheTopicAddsUp();
    assertThat(nodes.query("TABLE v")).contains("3 6000000000");
  }

  @Test
  void aWideningThatChangesValuesNeedsACast() {
    start("AS SELECT payer, sum(coalesce(fee, 3)) / 2 AS half FROM wires GROUP BY payer", KEYED);

    refuses("casts such arguments", DROP, WIDEN, successor(KEYED));
    run(
        view(
            "AS SELECT payer, sum(coalesce(fee, 3))::bigint / 2 AS half FROM wires GROUP BY payer"));
    commit(DROP, WIDEN, successor(KEYED));

    assertThatTheTopicAddsUp();
  }

  @Test
  void aWideningThatKeepsTheRowsGoesThrough() {
    start(
        "AS SELECT payer, sum(coalesce(fee, 3)) + 1 AS s, max(coalesce(fee, 3) / 2) AS m, upper(max(coalesce(fee, 3))::text) AS t FROM wires GROUP BY payer HAVING sum(coalesce(fee, 3)) > 0",
        KEYED);

    commit(DROP, WIDEN, successor(KEYED));

    assertThatTheTopicAddsUp();
  }

  @Test
  void theRecordsKeepTheirKeysAndTheirForm() {
    String avro = "envelope = 'upsert', format = 'avro', key = 'payer, fee'";
    start("AS SELECT payer, max(coalesce(fee, 3)) AS fee FROM wires GROUP BY payer", avro);

    refuses("other bytes", DROP, WIDEN, successor(avro));
    refuses("other bytes", DROP, successor(avro.replace("payer, fee", "payer")));
    refuses("other bytes", DROP, successor(avro.replace("payer, fee", "fee, payer")));
    refuses("envelope or format", DROP, successor(avro.replace("avro", "json")));
    refuses("envelope or format", DROP, successor(avro.replace("upsert", "debezium")));
    commit(DROP, successor(avro + ", parallelism = 1"));
    assertThatTheTopicAddsUp();

    commit(DROP, WIDEN, sink(avro).replace("topic = 'out'", "topic = 'empty'"));
    assertThat(rowsOf("empty")).isEqualTo(nodes.query("TABLE v"));
  }

  @Test
  void anotherRelationOnlySharesTheTopic() {
    start("AS SELECT payer FROM wires GROUP BY payer", KEYED);
    run("CREATE TABLE other (payer BIGINT PRIMARY KEY)");

    refuses("another relation", DROP, successor(KEYED).replace("FROM v", "FROM other"));
    commit(DROP, successor(KEYED + ", shared_topic = true").replace("FROM v", "FROM other"));
    run("INSERT INTO other VALUES (7)");

    assertThat(rowsOf("out")).containsExactly("1", "2", "7");
  }

  private void start(String query, String options) {
    run(view(query));
    run(sink(options));
    nodes.simulation.runFor(Duration.ofSeconds(1));
  }

  private static String view(String query) {
    return "CREATE OR REPLACE MATERIALIZED VIEW v " + query;
  }

  private static String sink(String options) {
    return "CREATE SINK out FROM v WITH (connector = 'simulated', topic = 'out', %s)"
        .formatted(options);
  }

  private static String successor(String options) {
    return sink(options + ", snapshot = false");
  }

  private void refuses(String advice, String... statements) {
    assertThatThrownBy(() -> commit(statements)).hasMessageContaining(advice);
  }

  private void commit(String... statements) {
    Session session = nodes.session(0);
    var done =
        session
            .latest()
            .thenCompose(epoch ->
                session.commit(
                    epoch, ++token, List.of(statements), List.of(), new CompletableFuture<>()));
    var _ = nodes.outcome(done);
    assertThat(done).isDone();
    var _ = done.join();
  }

  private void wire(long payer, long amount) {
    bank.logs.get("wires").append(0, payer, 0, amount);
    nodes.simulation.runFor(Duration.ofSeconds(1));
  }

  private void assertThatTheTopicAddsUp() {
    wire(9, 9);
    assertThat(rowsOf("out")).isEqualTo(nodes.query("TABLE v")).isNotEmpty();
  }

  private List<String> rowsOf(String topic) {
    nodes.simulation.runFor(Duration.ofSeconds(2));
    return nodes.cluster.topics.rowsAt(topic, Long.MAX_VALUE);
  }

  private void run(String sql) {
    nodes.runAndWait(sql);
  }
}
