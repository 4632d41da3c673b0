package io.tidemark.systemtests.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tidemark.systemtests.operations.FakeRegistry;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.systemtests.sources.SinkTopic.Sent;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(300)
class KafkaSinksTest {
  private static final String COLUMNS =
      """
      id BIGINT, name TEXT, b BOOLEAN, s SMALLINT, r REAL, d DOUBLE PRECISION, n NUMERIC, price NUMERIC(30, 2),
      v VARCHAR(9), bytes BYTEA, u UUID, day DATE, clock TIME, t TIMESTAMP, tz TIMESTAMPTZ, span INTERVAL, j JSON,
      jb JSONB, numbers INT[], words TEXT[], prices NUMERIC(5, 1)[]\
      """;
  private static final String ROWS =
      """
      (1, E'é"\\n\\\\', true, -3, 1.1, 1e300, 1.500, 1234.50, 'abc', '\\x00ff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
       '2027-01-08', '01:02:03.000004', '2027-01-08 01:02:03.000004', '2027-01-08 01:02:03+02', '1 mon -2 days 00:00:03.5',
       '{"b": 1,  "a": [2]}', '{"a": "x"}', '{1,NULL}', '{"a,b",NULL,""}', '{1.5}'),
      (2, '', false, 0, 'NaN', '-Infinity', 'NaN', -1234567890123456789012345.01, '', '', NULL,
       'infinity', '00:00', '-infinity', 'infinity', '0', '"text"', 'null', '{}', '{}', '{}'),
      (3, 'null', NULL, NULL, '-0', '-0', 1234, 0, NULL, NULL, NULL,
       '0044-03-15 BC', '24:00', '0044-03-15 12:00 BC', '12027-01-08 01:02:03+00', NULL, NULL, '"7"', NULL, NULL, NULL)\
      """;

  @TempDir static Path dir;
  private static KafkaCluster all;
  private static FakeRegistry registry;

  @BeforeAll
  static void start() throws Exception {
    all =
        new KafkaCluster(
            KafkaBroker.start(dir.resolve("kafka")),
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL));
    registry = new FakeRegistry();
  }

  @AfterAll
  static void stop() throws Exception {
    all.close();
    registry.close();
  }

  @ParameterizedTest
  @CsvSource({"json, upsert", "json, debezium", "avro, upsert", "avro, debezium"})
  void aSourceReadsBackTheSameRowsOfEveryType(String format, String envelope) throws Exception {
    String name = format + "_" + envelope;
    all.run("CREATE TABLE %s (%s, PRIMARY KEY (id, name))".formatted(name, COLUMNS));
    all.run("INSERT INTO %s VALUES %s".formatted(name, ROWS));
    String options = newTopic(name, format) + ", envelope = '" + envelope + "'";
    all.run(
        "CREATE SINK %1$s_out FROM %1$s WITH (%2$s, key = 'id, name', parallelism = 2)"
            .formatted(name, options));
    readBack(name + "_back", COLUMNS + ", PRIMARY KEY (id, name)", options);
    all.await("TABLE " + name + "_back", all.query("TABLE " + name));

    if (envelope.equals("upsert")) {
      // So far the topic has only inserts.
      readBack(name + "_events", COLUMNS, options(name, format));
      String appended = newTopic(name + "_appended", format);
      all.run(
          "CREATE SINK %1$s_on FROM %1$s_events WITH (%2$s, envelope = 'append', parallelism = 2)"
              .formatted(name, appended));
      readBack(name + "_appended", COLUMNS, appended);
      all.await("TABLE " + name + "_appended", all.query("TABLE " + name));
      all.run("DROP SOURCE %1$s_events_in, %1$s_appended_in CASCADE".formatted(name));
    }

    all.run("UPDATE %s SET s = 7".formatted(name));
    all.run("UPDATE %s SET id = 9 WHERE id = 1".formatted(name));
    all.await("TABLE " + name + "_back", all.query("TABLE " + name));
    all.run("DROP TABLE %1$s CASCADE; DROP SOURCE %1$s_back_in CASCADE".formatted(name));
  }

  @ParameterizedTest
  @CsvSource({"json, upsert", "json, debezium", "avro, upsert", "avro, debezium"})
  void aSourceReadsBackRowsThatLookLikeDebeziums(String format, String envelope) throws Exception {
    String name = "like_" + format + "_" + envelope;
    String values = "id TEXT PRIMARY KEY, note TEXT, bytes BYTEA, doc JSONB, docs JSON[]";
    String flattened = "id TEXT PRIMARY KEY, n INT, __op TEXT, __lsn BIGINT, __source_ts_ms BIGINT";
    readsBack(
        name,
        values,
        newTopic(name, format) + ", envelope = '" + envelope + "'",
        """
        INSERT INTO %s VALUES ('a', 'first', '', '"{}"', NULL), ('b', '', 'first', NULL, ARRAY['"[1]"']::json[]),
        ('{"$oid":"5f1d7f3e9b1e8b3a4c8d4567"}', '', '', NULL, NULL)\
        """,
        "UPDATE %s SET note = '__debezium_unavailable_value' WHERE id = 'a'",
        "UPDATE %s SET bytes = '__debezium_unavailable_value', docs = NULL WHERE id = 'b'",
        "DELETE FROM %s WHERE id LIKE '{%%'");
    readsBack(
        name + "_flat",
        flattened,
        newTopic(name + "_flat", format) + ", envelope = '" + envelope + "'",
        "INSERT INTO %s VALUES ('a', 1, 'u', 7, 1000), ('b', 1, 'u', NULL, NULL)",
        "UPDATE %s SET n = 2, __lsn = 8, __source_ts_ms = 2000",
        "UPDATE %s SET n = 1, __lsn = 7, __source_ts_ms = 1000");
  }

  @ParameterizedTest
  @CsvSource({"json, upsert", "json, debezium", "avro, upsert", "avro, debezium"})
  void aSourceReadsBackEveryFormOfThePlaceholder(String format, String envelope) throws Exception {
    String name = "forms_" + format + "_" + envelope;
    String text = "__debezium_unavailable_value";
    String numbers = text.chars().boxed().toList().toString();
    String days = text.chars().mapToObj(day -> "DATE '1970-01-01' + " + day).toList().toString();
    byte[] bytes = text.getBytes(UTF_8);
    UUID uuid = UUID.nameUUIDFromBytes(bytes);
    // A row holds one form, since the header is for the whole record.
    readsBack(
        name,
        "id TEXT PRIMARY KEY, ints INT[], floats REAL[], prices NUMERIC(5, 1)[], days DATE[], ids UUID[], words TEXT[], note TEXT, doc JSONB",
        newTopic(name, format) + ", envelope = '" + envelope + "'",
        "INSERT INTO %s (id) SELECT n::text FROM generate_series(1, 9) AS n",
        """
        UPDATE %%1$s SET ints = ARRAY%1$s WHERE id = '1';
        UPDATE %%1$s SET floats = ARRAY%1$s WHERE id = '2';
        UPDATE %%1$s SET prices = ARRAY%1$s WHERE id = '3';
        UPDATE %%1$s SET days = ARRAY%2$s WHERE id = '4';
        UPDATE %%1$s SET ids = '{%3$s}' WHERE id = '5';
        UPDATE %%1$s SET words = '{%3$s}' WHERE id = '6';
        UPDATE %%1$s SET words = '{%4$s}' WHERE id = '7';
        UPDATE %%1$s SET note = '%5$s' WHERE id = '8';
        UPDATE %%1$s SET doc = '%1$s' WHERE id = '9'\
        """
            .formatted(
                numbers,
                days,
                uuid,
                HexFormat.of().formatHex(bytes),
                Base64.getEncoder().encodeToString(bytes)));
  }

  /** Changes a new table, and waits after each change until its sink's topic gives its rows. */
  private void readsBack(String table, String columns, String options, String... changes)
      throws Exception {
    all.run("CREATE TABLE %s (%s)".formatted(table, columns));
    all.run(
        "CREATE SINK %1$s_out FROM %1$s WITH (%2$s, key = 'id', parallelism = 1)"
            .formatted(table, options));
    readBack(table + "_back", columns, options);
    for (String change : changes) {
      all.run(change.formatted(table));
      all.await("TABLE " + table + "_back", all.query("TABLE " + table));
    }
    all.run("DROP TABLE %1$s CASCADE; DROP SOURCE %1$s_back_in CASCADE".formatted(table));
  }

  @Test
  void aRecordThatIsTooLargeStopsTheSinkUntilTheTopicTakesIt() throws Exception {
    try (SinkTopic topic = new SinkTopic(all.kafka, "small", Map.of("max.message.bytes", "2000"))) {
      all.run("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)");
      all.run(
          "CREATE SINK small FROM notes WITH (%s, envelope = 'upsert', key = 'id', parallelism = 1)"
              .formatted(options("small", "json")));
      all.run("INSERT INTO notes SELECT n, 'short' FROM generate_series(1, 5000) AS n");
      // Otherwise one transaction may take both epochs, and be refused whole.
      KafkaCluster.await(() -> topic.read().size(), 5000);
      all.run("INSERT INTO notes VALUES (0, repeat('x', 5000)), (-1, 'beside it')");
      all.await(
          "SELECT state, error LIKE '%too large%' FROM tidemark.sinks WHERE name = 'small'",
          "stopped|t");
      assertThat(topic.readToEnd()).hasSize(5000);

      all.admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.TOPIC, "small"),
                  List.of(
                      new AlterConfigOp(
                          new ConfigEntry("max.message.bytes", "9000"), AlterConfigOp.OpType.SET))))
          .all()
          .get();
      all.run("DELETE FROM notes WHERE id = 0");
      all.run("ALTER SINK small RESUME");

      KafkaCluster.await(() -> topic.read().size(), 5003);
      assertThat(
              topic.read().stream()
                  .filter(sent -> sent.key().equals("{\"id\":0}"))
                  .map(Sent::value))
          .containsExactly("{\"id\":0,\"body\":\"" + "x".repeat(5000) + "\"}", null);
      all.run("DROP SINK small");
    }
  }

  @Test
  void aSnapshotOfRowsThatJustFitTheTopicIsSent() throws Exception {
    try (SinkTopic topic = new SinkTopic(all.kafka, "large", Map.of())) {
      all.kafka.createTopic("large_progress", 1, Map.of("cleanup.policy", "compact"));
      all.run("CREATE TABLE files (id INT PRIMARY KEY, body TEXT)");
      all.run("INSERT INTO files SELECT n, repeat('x', 900000) FROM generate_series(1, 7) AS n");
      all.run(
          """
          CREATE SINK large FROM files
          WITH (%s, envelope = 'upsert', key = 'id', parallelism = 1, progress_topic = 'large_progress')
          """
              .formatted(options("large", "json")));

      KafkaCluster.await(() -> topic.read().stream().map(Sent::key).distinct().count(), 7L);
      assertThat(topic.readToEnd().stream().map(Sent::key)).hasSize(7);
      all.run("DROP TABLE files CASCADE");
    }
  }

  @Test
  void aColumnIsWidenedUnderASinkWithEachEventOnceAndItsTopicTakesNoSecondSnapshot()
      throws Exception {
    all.kafka.createTopic("bookings", 1);
    all.createSource("bookings", "id int", all.kafka.address(), "");
    String create =
        "CREATE SINK booked FROM bookings WITH (%s, envelope = 'append', parallelism = 1"
            .formatted(options("booked", "json"));
    AtomicInteger sent = new AtomicInteger();
    try (SinkTopic topic = new SinkTopic(all.kafka, "booked", Map.of());
        Connection sql = all.cluster.connect(0);
        Statement drop = sql.createStatement()) {
      all.run(create + ")");
      try (var load = Executors.newSingleThreadScheduledExecutor()) {
        var _ =
            load.scheduleWithFixedDelay(
                () -> {
                  String event = "{\"id\":%d}".formatted(sent.getAndIncrement());
                  var _ = all.producer.send(new ProducerRecord<>("bookings", event));
                },
                0,
                2,
                TimeUnit.MILLISECONDS);
        KafkaCluster.await(() -> topic.read().isEmpty(), false);
        all.run(
            "BEGIN; DROP SINK booked; ALTER SOURCE bookings ALTER COLUMN id TYPE bigint; %s, snapshot = false); COMMIT"
                .formatted(create));
      }
      KafkaCluster.await(() -> topic.read().size(), sent.get());
      assertThat(topic.readToEnd().stream().map(Sent::value).distinct()).hasSize(sent.get());

      drop.execute("ALTER SINK booked PAUSE");
      drop.execute("DROP SINK booked");
      assertThat((Throwable) drop.getWarnings()).hasMessageContaining("are discarded");
      assertThatThrownBy(() -> all.run(create + ")")).hasMessageContaining("is not empty");
    }
    all.run("DROP SOURCE bookings");
  }

  @Test
  void aSinkStopsIfItsTopicIsCreatedAgainWhileItRuns() throws Exception {
    all.run("CREATE TABLE cards (id INT PRIMARY KEY); INSERT INTO cards VALUES (1)");
    try (SinkTopic topic = new SinkTopic(all.kafka, "twice", Map.of())) {
      all.run(
          "CREATE SINK twice FROM cards WITH (%s, envelope = 'upsert', key = 'id', parallelism = 1)"
              .formatted(options("twice", "json")));
      KafkaCluster.await(() -> topic.read().size(), 1);
    }
    all.admin.deleteTopics(List.of("twice")).all().get();
    Thread.sleep(Duration.ofSeconds(1));
    try (SinkTopic topic = new SinkTopic(all.kafka, "twice", Map.of())) {
      all.run("INSERT INTO cards VALUES (3)");

      all.await(
          "SELECT state, error LIKE '%created again%' FROM tidemark.sinks WHERE name = 'twice'",
          "stopped|t");
      assertThat(topic.readToEnd()).isEmpty();
      all.run("DROP TABLE cards CASCADE");
    }
  }

  @Test
  void aSinkStopsWhileItsRegistryGivesItsKeysAnotherSchemaId() throws Exception {
    try (SinkTopic topic = new SinkTopic(all.kafka, "rekeyed", Map.of());
        FakeRegistry first = new FakeRegistry();
        FakeRegistry other = new FakeRegistry()) {
      other.register("\"string\"");
      all.run("CREATE TABLE rekeyed (id INT PRIMARY KEY); INSERT INTO rekeyed VALUES (1)");
      all.run(
          "CREATE SINK rekeyed_out FROM rekeyed WITH (%s, envelope = 'upsert', key = 'id', parallelism = 2)"
              .formatted(options("rekeyed", "avro").replace(registry.url(), first.url())));
      KafkaCluster.await(() -> topic.read().size(), 1);

      all.run("ALTER SINK rekeyed_out SET (registry = '%s')".formatted(other.url()));
      all.run("DELETE FROM rekeyed");
      all.run("INSERT INTO rekeyed SELECT generate_series(2, 21)");
      all.await(
          "SELECT state, error LIKE '%schema id%' FROM tidemark.sinks WHERE name = 'rekeyed_out'",
          "stopped|t");
      all.run("ALTER SINK rekeyed_out SET (registry = '%s')".formatted(first.url()));
      all.run("ALTER SINK rekeyed_out RESUME");

      KafkaCluster.await(() -> topic.read().size(), 22);

      all.run(
          "BEGIN; DROP SINK rekeyed_out; CREATE SINK rekeyed_out FROM rekeyed WITH (%s, envelope = 'upsert', key = 'id', parallelism = 2, snapshot = false); COMMIT"
              .formatted(options("rekeyed", "avro").replace(registry.url(), other.url())));
      all.run("DELETE FROM rekeyed WHERE id = 2");
      all.await(
          "SELECT state, error LIKE '%schema id%' FROM tidemark.sinks WHERE name = 'rekeyed_out'",
          "stopped|t");
      all.run("ALTER SINK rekeyed_out SET (registry = '%s')".formatted(first.url()));
      all.run("ALTER SINK rekeyed_out RESUME");

      KafkaCluster.await(() -> topic.read().size(), 23);
      assertThat(topic.read().stream().map(sent -> sent.key().substring(0, 5)).distinct())
          .hasSize(1);
      all.run("DROP TABLE rekeyed CASCADE");
    }
  }

  @Test
  void manySlicesWriteManyPartitionsWithinTheirMemory() throws Exception {
    all.kafka.createTopic("wide", 500);
    try (LocalCluster node =
            LocalCluster.start(dir.resolve("wide"), LocalCluster.Options.SMALL.withNodes(1));
        Connection sql = node.connect(0);
        var statement = sql.createStatement()) {
      for (String compression : List.of("lz4", "none")) {
        statement.execute("CREATE TABLE wide (id INT PRIMARY KEY)");
        for (int sink = 0; sink < 4; sink++) {
          statement.execute(
              "CREATE SINK s%d FROM wide WITH (%s, envelope = 'upsert', key = 'id', compression = '%s', shared_topic = true)"
                  .formatted(sink, options("wide", "json"), compression));
        }
        for (int rows : List.of(100, 20_000)) {
          statement.execute(
              "INSERT INTO wide SELECT * FROM generate_series(%d, %d)".formatted(rows, 2 * rows));
          String sent =
              "SELECT count(*) FROM tidemark.sinks WHERE sent_epoch >= "
                  + Rows.of(sql, "SELECT current_epoch()").getFirst();
          KafkaCluster.await(() -> Rows.of(sql, sent), List.of("4"));
        }
        statement.execute("DROP TABLE wide CASCADE");
      }
    }
    all.admin.deleteTopics(List.of("wide")).all().get();
  }

  @Test
  void aTopicThatTheBrokersLearnOfAMomentLaterIsNotMissing() throws Exception {
    all.run("CREATE TABLE early (id INT PRIMARY KEY)");
    try (var later = Executors.newSingleThreadScheduledExecutor()) {
      var _ = later.schedule(() -> all.kafka.createTopic("late", 1), 1, TimeUnit.SECONDS);
      assertDoesNotThrow(() ->
          all.run(
              "CREATE SINK late FROM early WITH (%s, envelope = 'upsert', key = 'id', parallelism = 1)"
                  .formatted(options("late", "json"))));
    }
    all.run("DROP TABLE early CASCADE");
  }

  @Test
  void wrongOptionsAndMissingTopicsAreRefused() throws Exception {
    all.run("CREATE TABLE odd (\"the id\" INT PRIMARY KEY)");
    Map<String, String> errors =
        Map.of(
            options("nowhere", "json"),
            "topic nowhere does not exist",
            options("nowhere", "avro"),
            "has no name in Avro",
            options("nowhere", "csv"),
            "json or avro",
            options("nowhere", "json") + ", colour = 'red'",
            "unknown option",
            options("nowhere", "json") + ", max_backlog = 'much'",
            "a size such as");
    errors.forEach((options, error) ->
        assertThatThrownBy(() ->
                all.run(
                    "CREATE SINK s FROM odd WITH (%s, envelope = 'upsert', key = 'the id')"
                        .formatted(options)))
            .hasMessageContaining(error));
  }

  @Test
  void aRestoredSinkIsPausedAndGoesOnOnlyIfItsTopicIsNotAhead() throws Exception {
    try (SinkTopic level = new SinkTopic(all.kafka, "level", Map.of());
        SinkTopic ahead = new SinkTopic(all.kafka, "ahead", Map.of())) {
      all.run("CREATE TABLE kept (id INT PRIMARY KEY); INSERT INTO kept VALUES (1)");
      for (String name : List.of("level", "ahead")) {
        all.run(
            "CREATE SINK %s FROM kept WITH (%s, envelope = 'upsert', key = 'id', parallelism = 1)"
                .formatted(name, options(name, "json")));
      }
      KafkaCluster.await(() -> level.read().size(), 1);
      all.run("ALTER SINK level PAUSE");
      all.run("INSERT INTO kept VALUES (2)");
      Commands.run(
              Commands.tidemark(
                  "backup",
                  "--gateway=" + all.cluster.sqlPort(0),
                  "--dir=" + dir.resolve("backup")))
          .checkedOutput();
      all.run("INSERT INTO kept VALUES (3)");
      KafkaCluster.await(() -> ahead.read().size(), 3);

      try (LocalCluster copy =
              LocalCluster.start(
                  dir.resolve("copy"),
                  LocalCluster.Options.SMALL.withNodes(1),
                  Map.of(),
                  "--restore=" + dir.resolve("backup"));
          Connection sql = copy.connect(0);
          var statement = sql.createStatement()) {
        assertThat(Rows.of(sql, "SELECT DISTINCT state FROM tidemark.sinks"))
            .containsExactly("paused");
        assertThatThrownBy(() -> statement.execute("ALTER SINK ahead RESUME"))
            .hasMessageContaining("its topic is ahead")
            .hasFieldOrPropertyWithValue("SQLState", "55000");
        statement.execute("ALTER SINK level RESUME");
        KafkaCluster.await(
            () -> level.read().stream().map(Sent::key).sorted().toList(),
            List.of("{\"id\":1}", "{\"id\":2}"));
      }
      all.run("ALTER SINK level RESUME");
      all.await(
          "SELECT state, error LIKE 'another cluster%' FROM tidemark.sinks WHERE name = 'level'",
          "stopped|t");
      assertThat(level.readToEnd()).hasSize(2);
      all.run("DROP TABLE kept CASCADE");
    }
  }

  @Test
  void eachChangeArrivesOnceWhileNodesAndTheBrokerAreKilledAndPaused() throws Exception {
    String counts =
        "CREATE OR REPLACE MATERIALIZED VIEW counts AS SELECT id %% 50 AS k, %d * count(*) AS n FROM events GROUP BY 1";
    all.kafka.createTopic("events", 2);
    all.createSource("events", "id BIGINT", all.kafka.address(), "");
    all.run(counts.formatted(1));
    AtomicLong produced = new AtomicLong();
    Map<Long, List<String>> samples = new TreeMap<>();
    try (SinkTopic ids = new SinkTopic(all.kafka, "ids", Map.of());
        SinkTopic changes = new SinkTopic(all.kafka, "changes", Map.of())) {
      all.run(
          "CREATE SINK ids FROM events WITH (%s, envelope = 'append', parallelism = 4)"
              .formatted(options("ids", "json")));
      all.run(
          "CREATE SINK changes FROM counts WITH (%s, envelope = 'debezium', key = 'k', parallelism = 4)"
              .formatted(options("changes", "json")));
      try (var load = Executors.newSingleThreadScheduledExecutor()) {
        var _ =
            load.scheduleWithFixedDelay(
                () -> {
                  var _ =
                      all.producer.send(
                          new ProducerRecord<>(
                              "events", "{\"id\":" + produced.getAndIncrement() + "}"));
                },
                0,
                1,
                TimeUnit.MILLISECONDS);
        List<Executable> faults =
            List.of(
                () -> all.cluster.kill(1),
                all::restart,
                () -> all.cluster.pause(2),
                () -> all.cluster.resume(2),
                () -> all.run(counts.formatted(2)),
                all.kafka::restart,
                () -> {
                  all.cluster.killAll();
                  all.restart();
                });
        for (Executable fault : faults) {
          assertDoesNotThrow(fault);
          sample(samples);
        }
      }
      all.await("SELECT sum(n) FROM counts", Long.toString(2 * produced.get()));
      sample(samples);

      KafkaCluster.await(() -> (long) ids.readToEnd().size(), produced.get());
      assertThat(ids.read().stream().map(Sent::value).distinct().count()).isEqualTo(produced.get());
      for (Map.Entry<Long, List<String>> sample : samples.entrySet()) {
        KafkaCluster.await(() -> rowsAt(sample.getKey(), changes.readToEnd()), sample.getValue());
      }
      all.run("DROP SOURCE events CASCADE");
    }
  }

  /** Reads the view at one epoch, and waits until the sinks have passed ten later ones. */
  private static void sample(Map<Long, List<String>> samples) throws Exception {
    KafkaCluster.await(() -> all.query("SELECT count(*) FROM counts"), "50");
    List<String> rows =
        List.of(all.query("SELECT current_epoch(), k, n FROM counts").split(",", -1));
    long epoch = Long.parseLong(rows.getFirst().split("\\|", 2)[0]);
    samples.put(epoch, rows.stream().map(row -> row.split("\\|", 2)[1]).sorted().toList());
    // A recovery skips numbers, so only epochs that were seen can be counted.
    for (int seen = 0; seen < 10; seen++) {
      all.await("SELECT current_epoch() > " + epoch, "t");
      epoch = Long.parseLong(all.query("SELECT current_epoch()"));
    }
    all.await(
        "SELECT min(sent_epoch) > %d FROM tidemark.sinks WHERE name IN ('ids', 'changes')"
            .formatted(epoch),
        "t");
  }

  /** Also checks that each change starts where its key's last one has ended, in a later epoch. */
  private static List<String> rowsAt(long epoch, List<Sent> records) {
    Map<String, JsonNode> rows = new HashMap<>();
    Map<String, Long> epochs = new HashMap<>();
    for (Sent record : records) {
      assertThat(record.epoch()).isGreaterThan(epochs.getOrDefault(record.key(), 0L));
      epochs.put(record.key(), record.epoch());
      if (record.epoch() <= epoch) {
        JsonNode event = JsonMapper.shared().readTree(record.value());
        assertThat(event.get("before"))
            .hasToString(String.valueOf(rows.put(record.key(), event.get("after"))));
      }
    }
    return rows.values().stream().map(row -> row.get("k") + "|" + row.get("n")).sorted().toList();
  }

  private static void readBack(String view, String columns, String options) throws Exception {
    all.run("CREATE SOURCE %s_in (%s) WITH (%s)".formatted(view, columns, options));
    all.run("CREATE MATERIALIZED VIEW %1$s AS SELECT * FROM %1$s_in".formatted(view));
  }

  private static String newTopic(String topic, String format) {
    all.kafka.createTopic(topic, 2);
    return options(topic, format);
  }

  private static String options(String topic, String format) {
    return "connector = 'kafka', brokers = '%s', topic = '%s', format = '%s'%s"
        .formatted(
            all.kafka.address(),
            topic,
            format,
            format.equals("avro") ? ", registry = '" + registry.url() + "'" : "");
  }

  @AfterEach
  void noSourceHasMetARecordThatItCannotRead() {
    assertThat(all.query("SELECT reason, payload FROM tidemark.rejected_events")).isEmpty();
    assertThat(all.query("SELECT error FROM tidemark.sources WHERE state = 'stopped'")).isEmpty();
  }
}
