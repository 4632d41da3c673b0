package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** A schema registry that resolves no references, and has troubles that pass. */
@Timeout(90)
class RegistryTroubleTest {
  private static final String NUMBERED =
      "{\"type\": \"record\", \"name\": \"r\", \"fields\": [{\"name\": \"n\", \"type\": \"int\"}]}";

  private record Answer(int status, Object body) {}

  private static final Answer DENIAL = new Answer(404, Map.of("error_code", 40403));
  private static final Map<String, Answer> answers = new ConcurrentHashMap<>();
  private static final AtomicInteger denials = new AtomicInteger();

  @TempDir static Path dir;
  private static HttpServer registry;
  private static KafkaBroker kafka;
  private static KafkaProducer<byte[], byte[]> producer;
  private static LocalCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void start() throws Exception {
    answers.put("/schemas/types", new Answer(200, List.of("AVRO")));
    registry =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            RegistryTroubleTest::serve);
    registry.start();
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    producer = producer("none");
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
    sql = cluster.connect(0);
    run(sql, "SET statement_timeout = '60s'");
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
    registry.stop(0);
    producer.close();
    kafka.close();
  }

  @Test
  void aColumnIsNotAddedToUpsertsWhileTheRegistryCannotTellOfRenames() throws Exception {
    String latest = "/subjects/fees-value/versions/latest";
    String add = "ALTER SOURCE fees ADD COLUMN cents bigint";
    run(
        sql,
        "CREATE SOURCE fees (id int PRIMARY KEY) WITH (connector = 'kafka', brokers = '%s', topic = 'fees', format = 'avro', envelope = 'upsert', registry = 'http://localhost:%d')"
            .formatted(kafka.address(), registry.getAddress().getPort()));
    answers.put(latest, new Answer(503, Map.of()));
    assertThatThrownBy(() -> run(sql, add)).hasMessageContaining("renamed field");

    answers.put(latest, entry(NUMBERED));
    run(sql, add);
  }

  @Test
  void referencesAreFollowed() throws Exception {
    answers.put(
        "/subjects/shop/money/versions/2",
        entry(
            """
            {"type": "fixed", "name": "shop.Money", "size": 2, "logicalType": "decimal", "precision": 4, "scale": 2}
            """));
    Map<String, Object> money = Map.of("name", "shop.Money", "subject", "shop/money", "version", 2);
    answers.put(
        "/subjects/sale/versions/1",
        entry(
            """
            {"type": "record", "name": "shop.Sale", "fields": [{"name": "price", "type": "Money"}]}
            """,
            money));
    answers.put(
        "/schemas/ids/1",
        entry(
            "[\"shop.Money\", \"shop.Sale\"]",
            Map.of("name", "shop.Sale", "subject", "sale", "version", 1),
            money));
    answers.put("/schemas/ids/2", new Answer(200, Map.of("schemaType", "JSON", "schema", "{}")));
    create("sales", "price NUMERIC");

    send("sales", 1, 2, 0x04, 0xe2);
    send("sales", 2, '{', '}');
    run(sql, "SELECT wait_for_offset('sales', 0, 1)");

    assertThat(Rows.of(sql, "TABLE all_sales")).containsExactly("12.50");
    assertThat(rejected("sales"))
        .containsExactly("schema 2 is not an Avro schema, but of the type JSON");
  }

  @Test
  void sourceWaitsAndSaysWhyWhileOthersGoOn() throws Exception {
    answers.put("/schemas/ids/10", entry(NUMBERED));
    create("waiting", "n INT");
    create("healthy", "n INT");

    denials.set(0);
    send("waiting", 11, 2);
    await(sql, "SELECT count(*) FROM tidemark.sources WHERE error LIKE '%schema 11%40403%'", "1");
    eventually().until(() -> denials.get() >= 6);
    for (int status : List.of(401, 503)) {
      answers.put("/schemas/ids/11", new Answer(status, Map.of()));
      await(sql, "SELECT count(*) FROM tidemark.sources WHERE error LIKE '%" + status + "'", "1");
    }
    answers.put("/schemas/ids/11", new Answer(200, Map.of("message", "please log in")));
    await(sql, "SELECT count(*) FROM tidemark.sources WHERE error LIKE '%holds no schema'", "1");
    assertThat(run(sql, "SELECT state FROM tidemark.sources WHERE name = 'waiting'"))
        .isEqualTo("unreachable");
    send("healthy", 10, 2);
    run(sql, "SELECT wait_for_offset('healthy', 0, 0)");

    answers.put("/schemas/ids/11", entry(NUMBERED));
    run(sql, "SELECT wait_for_offset('waiting', 0, 0)");
    await(sql, "SELECT state FROM tidemark.sources WHERE name = 'waiting'", "running");
    assertThat(Rows.of(sql, "TABLE all_waiting")).containsExactly("1");
    assertThat(rejected("waiting")).isEmpty();

    send("waiting", 12, 2);
    run(sql, "ALTER SOURCE waiting SET (unknown_schema = 'reject')");
    run(sql, "SELECT wait_for_offset('waiting', 0, 1)");
    assertThat(rejected("waiting")).containsExactly("schema 12 is not in the registry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFieldDoesNotGoUnseenWhileItsSubjectFailsOrTrails(boolean fails) throws Exception {
    String name = fails ? "failing" : "lagging";
    String versions = "/subjects/" + name + "-value/versions";
    Answer renamed = entry(NUMBERED.replace("\"n\"", "\"m\""));
    answers.put("/schemas/ids/50", entry(NUMBERED));
    answers.put("/schemas/ids/51", renamed);
    answers.put(versions, new Answer(200, List.of(1)));
    answers.put(versions + "/1", entry(NUMBERED));
    answers.put(versions + "/latest", entry(NUMBERED));
    create(name, "n INT");
    send(name, 50, 2);
    await(sql, "TABLE all_" + name, "1");

    String hasError = "SELECT count(*) FROM tidemark.sources WHERE name = '%s' AND error LIKE '%s'";
    if (fails) {
      answers.put(versions + "/latest", new Answer(500, Map.of()));
    }
    send(name, 51, 4);
    if (fails) {
      await(sql, hasError.formatted(name, "%waits to hear whether schema 51 lacks%"), "1");
      answers.put(versions + "/2", renamed);
      answers.put(versions, new Answer(200, List.of(1, 2)));
      answers.put(versions + "/latest", renamed);
    }
    await(sql, hasError.formatted(name, "%offset 1 lacks \"n\"%aliases = ''n = m''%"), "1");
    run(sql, "ALTER SOURCE %1$s SET (aliases = 'n = m'); ALTER SOURCE %1$s RESUME".formatted(name));
    await(sql, "SELECT sum(n) FROM all_" + name, "3");
    run(sql, "DROP SOURCE " + name + " CASCADE");
  }

  @Test
  void aSourceThatWaitsForItsSubjectGoesOnAsAdvised() throws Exception {
    answers.put(
        "/schemas/ids/60",
        entry(NUMBERED.replace("\"int\"", NUMBERED.replace("\"r\"", "\"inner\""))));
    answers.put("/subjects/unlisted-value/versions/latest", new Answer(500, Map.of()));
    create("unlisted", "n JSONB");
    send("unlisted", 60, 2);
    await(
        sql,
        "SELECT count(*) FROM tidemark.sources WHERE error LIKE '%unchecked%unlisted SET (missing_fields = ''n'')%'",
        "1");
    run(sql, "ALTER SOURCE unlisted SET (missing_fields = 'n'); ALTER SOURCE unlisted RESUME");
    await(sql, "SELECT n ->> 'n' FROM all_unlisted", "1");
    run(sql, "DROP SOURCE unlisted CASCADE");
  }

  @Test
  void aReplayJudgesEachEventAsItsSourceDid() throws Exception {
    answers.put("/schemas/ids/20", entry(NUMBERED));
    create("orders", "n INT");
    run(sql, "ALTER SOURCE orders SET (unknown_schema = 'reject')");
    send("orders", 20, 2);
    send("orders", 21, 4);
    run(sql, "SELECT wait_for_offset('orders', 0, 1)");
    answers.put("/schemas/ids/21", entry(NUMBERED));
    run(sql, "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM orders");
    assertThat(Rows.of(sql, "TABLE total")).containsExactly("1");

    answers.remove("/schemas/ids/20");
    String replace =
        "CREATE OR REPLACE MATERIALIZED VIEW total %s AS SELECT sum(n), count(*) FROM orders WHERE n > 0";
    assertThatThrownBy(() -> run(sql, replace.formatted("")))
        .hasFieldOrPropertyWithValue("SQLState", "55000")
        .hasMessageContaining("lack events that source orders has accepted");
    assertThat(Rows.of(sql, "TABLE total")).containsExactly("1");
    run(sql, replace.formatted("WITH (history = 'discard')"));
    assertThat(Rows.of(sql, "SELECT count FROM total")).containsExactly("0");
  }

  @Test
  void aReplacementCountsNoRejectedEventIfItsViewStartedAmongScatteredOnes() throws Exception {
    answers.put("/schemas/ids/40", entry(NUMBERED));
    create("scattered", "n INT");
    run(sql, "ALTER SOURCE scattered SET (unknown_schema = 'reject')");
    // The first two rejections are closest, so they share a span. A body of no bytes is unreadable.
    send("scattered", 40);
    send("scattered", 40, 2);
    send("scattered", 41, 2);
    for (int i = 0; i < 70; i++) {
      send("scattered", 40, 2);
      send("scattered", 40, 2);
      send("scattered", 40);
    }
    run(sql, "SELECT wait_for_offset('scattered', 0, 212)");
    kafka.expire("scattered", 1);
    String view = "CREATE OR REPLACE MATERIALIZED VIEW late %s AS SELECT %s FROM scattered";
    run(sql, view.formatted("WITH (history = 'available')", "count(*)"));

    answers.put("/schemas/ids/41", entry(NUMBERED));
    assertThatThrownBy(() -> run(sql, view.formatted("", "sum(n)")))
        .hasMessageContaining("count events that source scattered has rejected");
    assertThat(Rows.of(sql, "TABLE late")).containsExactly("141");
  }

  @Test
  void aLargeRecordIsReadAndItsSchemaKept() throws Exception {
    answers.put("/schemas/ids/30", entry(NUMBERED.replace("int", "string")));
    create("large", "n TEXT");
    // The length 3 << 20, and so many letters.
    byte[] value = Arrays.copyOf(new byte[] {0, 0, 0, 0, 30, -128, -128, -128, 3}, 9 + (3 << 20));
    Arrays.fill(value, 9, value.length, (byte) 'x');
    try (var compressing = producer("gzip")) {
      compressing.send(new ProducerRecord<>("large", value)).get();
    }
    run(sql, "SELECT wait_for_offset('large', 0, 0)");
    assertThat(Rows.of(sql, "SELECT length(n) FROM all_large")).containsExactly("3145728");
  }

  private static KafkaProducer<byte[], byte[]> producer(String compression) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            kafka.address(),
            "compression.type",
            compression,
            "max.request.size",
            8 << 20),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  private static Answer entry(String schema, Object... references) {
    return new Answer(200, Map.of("schema", schema, "references", references));
  }

  private static void serve(HttpExchange exchange) throws IOException {
    Answer answer =
        "format=resolved".equals(exchange.getRequestURI().getQuery())
            ? new Answer(501, Map.of())
            : answers.getOrDefault(exchange.getRequestURI().getPath(), DENIAL);
    if (answer.equals(DENIAL)) {
      denials.incrementAndGet();
    }
    try (exchange) {
      byte[] json = JsonMapper.shared().writeValueAsBytes(answer.body());
      exchange.sendResponseHeaders(answer.status(), json.length);
      exchange.getResponseBody().write(json);
    }
  }

  private static List<String> rejected(String source) throws SQLException {
    return Rows.of(
        sql, "SELECT reason FROM tidemark.rejected_events WHERE source = '" + source + "'");
  }

  private static void create(String name, String columns) throws SQLException {
    kafka.createTopic(name, 1);
    run(
        sql,
        """
        CREATE SOURCE %1$s (%2$s) WITH (connector = 'kafka', topic = '%1$s', brokers = '%3$s',
          format = 'avro', registry = 'http://localhost:%4$d', on_error = 'reject')
        """
            .formatted(name, columns, kafka.address(), registry.getAddress().getPort()));
    run(sql, "CREATE MATERIALIZED VIEW all_%1$s AS SELECT * FROM %1$s".formatted(name));
  }

  private static void send(String topic, int schemaId, int... body) {
    byte[] value = new byte[5 + body.length];
    value[4] = (byte) schemaId;
    for (int i = 0; i < body.length; i++) {
      value[5 + i] = (byte) body[i];
    }
    var _ = producer.send(new ProducerRecord<>(topic, value));
  }
}
