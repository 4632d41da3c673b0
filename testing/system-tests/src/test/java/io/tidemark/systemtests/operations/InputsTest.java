package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.credentials.Credentials;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Avro, brokers with TLS and SASL, and columns for a record's key and place. */
@Timeout(90)
class InputsTest {
  private static final String SALE =
      """
      {"type": "record", "name": "sale", "fields": [
        {"name": "ID", "type": "long"},
        {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
        {"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "day", "type": {"type": "int", "logicalType": "date"}},
        {"name": "kind", "type": {"type": "enum", "name": "kind", "symbols": ["placed", "refunded"]}},
        {"name": "tags", "type": {"type": "map", "values": {"type": "array", "items": "double"}}},
        {"name": "note", "type": ["null", "string"]}]}
      """;
  private static final String LATER_SALE =
      """
      {"type": "record", "name": "sale", "fields": [{"name": "note", "type": "string"}, {"name": "id", "type": "int"}]}
      """;

  @TempDir static Path dir;
  private static int port;
  private static String certificate;
  private static String key;
  private static KafkaBroker kafka;
  private static KafkaProducer<byte[], byte[]> producer;
  private static FakeRegistry registry;
  private static LocalCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void start() throws Exception {
    Path keys = dir.resolve("keys");
    SecuredCluster.createCredentials(keys);
    certificate = Files.readString(keys.resolve("server.crt"));
    key = Files.readString(keys.resolve("server.key"));
    port = FreePorts.range(4);
    Map<String, String> settings =
        Map.of(
            "listeners",
            "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,SASL_SSL://127.0.0.1:%d,SSL://127.0.0.1:%d"
                .formatted(port, port + 1, port + 2, port + 3),
            "listener.security.protocol.map",
            "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL,SSL:SSL",
            "ssl.keystore.type",
            "PEM",
            "ssl.keystore.location",
            Files.writeString(dir.resolve("broker.pem"), key + certificate).toString(),
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            keys.resolve("server.crt").toString(),
            "listener.name.ssl.ssl.client.auth",
            "required",
            "sasl.enabled.mechanisms",
            "PLAIN,SCRAM-SHA-512",
            "listener.name.sasl_ssl.plain.sasl.jaas.config",
            "org.apache.kafka.common.security.plain.PlainLoginModule required user_ann=\"s3cret\";",
            "listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config",
            "org.apache.kafka.common.security.scram.ScramLoginModule required;");
    kafka =
        KafkaBroker.start(
            new KafkaBroker.Options(dir.resolve("kafka"), port, port + 1, 512, null, settings));
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    registry = new FakeRegistry(new Credentials(keys).https(), "ann:s3cret");
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
    sql = cluster.connect(0);
  }

  @AfterEach
  void noSecretShows() throws Exception {
    assertThat(Rows.of(sql, "SELECT * FROM tidemark.sources").toString()).doesNotContain("s3cret");
    for (LocalCluster.Member node : cluster.members()) {
      assertThat(Files.readString(node.logFile())).doesNotContain("s3cret", "PRIVATE KEY");
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
    registry.close();
    producer.close();
    kafka.close();
  }

  @Test
  void avroFollowsItsSchemasAndWaitsWhileTheRegistryIsDown() throws Exception {
    create(
        "sales",
        "id BIGINT, place BIGINT, price NUMERIC(12, 2), at TIMESTAMPTZ, day DATE, kind TEXT, tags TEXT, note TEXT",
        avro() + ", offset_column = 'place', unknown_schema = 'reject', on_error = 'reject'");
    byte[] sale =
        registry.encode(
            SALE,
            """
            {"ID": 1, "price": "\\u0007\\u00cf", "at": 1799100000123456, "day": 20823, "kind": "refunded",
             "tags": {"a": [1.5]}, "note": {"string": "é\\"\\n"}}
            """);
    send("sales", null, sale);
    send("sales", null, Arrays.copyOf(sale, sale.length - 2));
    send("sales", null, "{}".getBytes(UTF_8));
    send("sales", null, new byte[] {0, 0, 0, 0, 99, 2});
    run(sql, "SELECT wait_for_offset('sales', 0, 3)");

    registry.down = true;
    try {
      send("sales", null, registry.encode(LATER_SALE, "{\"note\": \"new\", \"id\": 2}"));
      await(
          sql, "SELECT error LIKE '%registry%503' FROM tidemark.sources WHERE name = 'sales'", "t");
      assertThat(run(sql, "SELECT next_offset FROM tidemark.source_offsets WHERE source = 'sales'"))
          .isEqualTo("4");
    } finally {
      registry.down = false;
    }
    run(sql, "SELECT wait_for_offset('sales', 0, 4)");

    assertThat(Rows.of(sql, "SELECT * FROM all_sales"))
        .containsExactly(
            "1|0|19.99|2027-01-04 22:00:00.123456+00|2027-01-05|refunded|{\"a\":[1.5]}|é\"\n",
            "2|4|null|null|null|null|null|new");
    assertThat(
            Rows.of(
                sql,
                "SELECT event_offset, reason FROM tidemark.rejected_events WHERE source = 'sales'"))
        .satisfiesExactly(
            row -> assertThat(row).startsWith("1|").contains("ends early"),
            row -> assertThat(row).startsWith("2|").contains("a schema's id"),
            row -> assertThat(row).isEqualTo("3|schema 99 is not in the registry"));
  }

  @Test
  void avroKeysUpsertAndDelete() throws Exception {
    String item =
        "{\"type\": \"record\", \"name\": \"item\", \"fields\": [{\"name\": \"units\", \"type\": \"int\"}]}";
    create(
        "items",
        "part INT, sku TEXT PRIMARY KEY, units INT",
        avro() + ", envelope = 'upsert', partition_column = 'part'");
    for (String sku : List.of("\"a\"", "\"b\"")) {
      send("items", registry.encode("\"string\"", sku), registry.encode(item, "{\"units\": 1}"));
    }
    send("items", registry.encode("\"string\"", "\"a\""), registry.encode(item, "{\"units\": 7}"));
    send("items", registry.encode("\"string\"", "\"b\""), null);
    run(sql, "SELECT wait_for_offset('items', 0, 3)");

    assertThat(Rows.of(sql, "SELECT * FROM all_items")).containsExactly("0|a|7");
  }

  @Test
  void keyAndOffsetStayWithTheirRowsAmongRejectedEvents() throws Exception {
    create(
        "clicks",
        "k INT, n INT, p INT, o BIGINT",
        "brokers = '%s', format = 'json', key_column = 'k', partition_column = 'p', offset_column = 'o', on_error = 'reject'"
            .formatted(kafka.address()));
    for (int n = 0; n < 3000; n++) {
      String value = n % 7 == 0 ? "{" : "{\"n\": %d, \"o\": \"ignored\"}".formatted(n);
      send("clicks", (n % 11 == 0 ? "x" : "" + -n).getBytes(UTF_8), value.getBytes(UTF_8));
    }
    run(sql, "SELECT wait_for_offset('clicks', 0, 2999)");

    assertThat(Rows.of(sql, "SELECT n FROM all_clicks WHERE k = -n AND o = n AND p = 0"))
        .isEqualTo(
            Rows.of(
                sql, "SELECT n FROM generate_series(0, 2999) AS n WHERE n % 7 > 0 AND n % 11 > 0"));
  }

  @Test
  void sinkLogsInAsASourceDoesAndShowsNoSecret() throws Exception {
    kafka.createTopic("outgoing", 1);
    run(sql, "CREATE TABLE secrets (n INT PRIMARY KEY); INSERT INTO secrets VALUES (1)");
    run(
        sql,
        """
        CREATE SINK guarded_out FROM secrets WITH (connector = 'kafka', topic = 'outgoing', %s,
          envelope = 'upsert', key = 'n', parallelism = 1, security_protocol = 'sasl_ssl', ssl_ca = '%s',
          sasl_username = 'ann', sasl_password = 'wrong s3cret')
        """
            .formatted(avro().replace(":" + port + "'", ":" + (port + 2) + "'"), certificate));
    await(sql, "SELECT error LIKE '%Authentication failed%' FROM tidemark.sinks", "t");
    assertThat(run(sql, "SELECT error FROM tidemark.sinks")).doesNotContain("s3cret");
    assertThat(Rows.of(sql, "SELECT definition FROM pg_matviews").toString())
        .doesNotContain("s3cret");

    run(sql, "ALTER SINK guarded_out SET (sasl_password = 's3cret')");

    run(
        sql,
        "CREATE SOURCE outgoing (n INT) WITH (connector = 'kafka', topic = 'outgoing', "
            + avro()
            + ")");
    run(sql, "CREATE MATERIALIZED VIEW arrived AS SELECT n FROM outgoing");
    await(sql, "SELECT n FROM arrived", "1");
  }

  @Test
  void sourceLogsInInEveryWayAndChangesItWithoutLosingItsPlace() throws Exception {
    String awkward = "s3cret \" \\ ;";
    try (Admin admin = kafka.admin()) {
      admin
          .alterUserScramCredentials(
              List.of(
                  new UserScramCredentialUpsertion(
                      "bob", new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), awkward)))
          .all()
          .get();
    }
    create(
        "guarded",
        "n INT",
        "brokers = '127.0.0.1:%d', format = 'json', security_protocol = 'sasl_ssl', ssl_ca = '%s', sasl_username = 'ann', sasl_password = 's3cret'"
            .formatted(port + 2, certificate));
    expectEvent(0);

    run(sql, "ALTER SOURCE guarded SET (sasl_password = 'wrong s3cret')");
    await(
        sql,
        "SELECT error LIKE 'cannot log in%' FROM tidemark.sources WHERE name = 'guarded'",
        "t");
    run(
        sql,
        "ALTER SOURCE guarded SET (sasl_mechanism = 'SCRAM-SHA-512', sasl_username = 'bob', sasl_password = '%s')"
            .formatted(awkward));
    expectEvent(1);

    String mutual =
        """
        ALTER SOURCE guarded SET (brokers = '127.0.0.1:%d', security_protocol = 'ssl', ssl_certificate = '%s',
          ssl_key = '%s', sasl_mechanism = '', sasl_username = '', sasl_password = '')
        """;
    assertThatThrownBy(() -> run(sql, mutual.formatted(port + 3, certificate, "s3cret")))
        .hasMessageContaining("PKCS #8")
        .hasMessageNotContaining("s3cret");
    assertThatThrownBy(() -> run(sql, "ALTER SOURCE guarded SET (topic = 'other')"))
        .hasMessageContaining("not supported");
    run(sql, mutual.formatted(port + 3, certificate, key));
    expectEvent(2);

    assertThat(Rows.of(sql, "SELECT n FROM all_guarded")).containsExactly("0", "1", "2");
  }

  private static void expectEvent(int offset) throws SQLException {
    send("guarded", null, "{\"n\": %d}".formatted(offset).getBytes(UTF_8));
    run(sql, "SELECT wait_for_offset('guarded', 0, %d)".formatted(offset));
  }

  private static String avro() {
    return "brokers = '%s', format = 'avro', registry = '%s', registry_username = 'ann', registry_password = 's3cret', registry_ca = '%s'"
        .formatted(kafka.address(), registry.url(), certificate);
  }

  private static void create(String name, String columns, String options) throws SQLException {
    kafka.createTopic(name, 1);
    run(sql, "SET statement_timeout = '60s'");
    run(
        sql,
        "CREATE SOURCE %1$s (%2$s) WITH (connector = 'kafka', topic = '%1$s', %3$s)"
            .formatted(name, columns, options));
    run(sql, "CREATE MATERIALIZED VIEW all_%1$s AS SELECT * FROM %1$s".formatted(name));
  }

  private static void send(String topic, byte[] recordKey, byte[] value) {
    var _ = producer.send(new ProducerRecord<>(topic, recordKey, value));
  }
}
