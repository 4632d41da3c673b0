package io.tidemark.systemtests.sources;

import static io.tidemark.systemtests.sources.DebeziumTest.run;
import static io.tidemark.testkit.Waiting.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.Header;
import io.debezium.engine.format.Json;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Debezium itself sends when it starts again, from an old position or with other settings. */
class DebeziumRestartTest {
  private static final int PATIENCE_SECONDS = 90;
  private static final String COLUMNS = "(id int primary key, n int, manual text)";

  /** A value that PostgreSQL keeps outside the row, and that an update therefore leaves out. */
  private static final String LARGE =
      "(select string_agg(md5(random()::text), '') from generate_series(1, 300))";

  @TempDir static Path dir;
  @AutoClose private static PostgresServer postgres;
  @AutoClose private static KafkaBroker kafka;
  @AutoClose private static LocalCluster cluster;
  @AutoClose private static KafkaProducer<String, String> producer;

  @BeforeAll
  static void start() throws Exception {
    postgres = PostgresServer.start("-c wal_level=logical");
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer());
  }

  @Test
  void noRepeatedChangeShowsAndNoNewOneIsDropped() throws Exception {
    createTableAndSource("stock", "debezium", "", Map.of());
    change("insert into stock select n, 0, %s from generate_series(1, 3) n".formatted(LARGE));
    send(capture("stock", "stock", true, 3));
    change("update stock set n = 1 where id = 1");
    send(capture("stock", "stock", true, 1));
    // These are what a crash would leave, if Debezium stored no position from here on.
    change("select pg_copy_logical_replication_slot('stock', 'crashed')");
    Files.copy(dir.resolve("stock"), dir.resolve("crashed"));

    change(
        "update stock set manual = %s where id = 1".formatted(LARGE),
        "update stock set manual = %s where id = 1; update stock set n = 2 where id = 1"
            .formatted(LARGE),
        "insert into stock values (4, 0)",
        "delete from stock where id in (2, 4)",
        "insert into stock values (2, 5)",
        "update stock set id = 5 where id = 2",
        "alter table stock replica identity full, drop constraint stock_pkey, add primary key (id) initially deferred");
    try (Connection slow = postgres.connect()) {
      // This insert is written before the delete of its key, and takes effect after it.
      run(slow, "begin", "insert into stock values (3, 7)");
      change("delete from stock where id = 3");
      run(slow, "commit");
    }
    send(capture("stock", "stock", true, 15));
    assertEqual("stock");

    cluster.kill(1);
    cluster.restart();
    for (ChangeEvent<String, String> repeat : capture("stock", "crashed", true, 15)) {
      send(List.of(repeat));
      assertEqual("stock");
    }
    change("update stock set n = 9");
    send(capture("stock", "crashed", true, 3));
    assertEqual("stock");
  }

  @ParameterizedTest
  @CsvSource({"fields, rewrite", "headers, tombstone"})
  void norDoesAFlattenedOne(String table, String deletes) throws Exception {
    Map<String, String> flattening =
        Map.of(
            "transforms",
            "flat",
            "transforms.flat.type",
            "io.debezium.transforms.ExtractNewRecordState",
            "transforms.flat.add." + table,
            "op,ts_ms,lsn,source.ts_ms",
            "transforms.flat.delete.tombstone.handling.mode",
            deletes);
    String crashed = table + "_crashed";
    createTableAndSource(table, "upsert", "", Map.of());
    change("insert into %s values (1, 0)".formatted(table));
    send(capture(table, table, true, 1, flattening));
    change("update %s set n = 1".formatted(table));
    send(capture(table, table, true, 1, flattening));
    change("select pg_copy_logical_replication_slot('%s', '%s')".formatted(table, crashed));
    Files.copy(dir.resolve(table), dir.resolve(crashed));
    change(
        "update %s set n = 2; update %1$s set n = 3".formatted(table),
        "insert into %s values (2, 0)".formatted(table),
        "delete from %s where id = 2".formatted(table),
        "insert into %s values (2, 5)".formatted(table));
    send(capture(table, table, true, 5, flattening));
    for (ChangeEvent<String, String> repeat : capture(table, crashed, true, 5, flattening)) {
      send(List.of(repeat));
      assertEqual(table);
    }
  }

  @Test
  void aLargeValueIsNotTakenFromARecordThatCompactionKeptForItsOtherKeyBytes() throws Exception {
    createTableAndSource(
        "products",
        "debezium",
        ", on_default_value = 'accept'",
        Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
    change("insert into products values (1, 0, %s)".formatted(LARGE));
    send(capture("products", "products", true, 1));
    change(
        "update products set manual = " + LARGE,
        "insert into products values (2, 0)",
        "update products set n = 1 where id = 1");
    send(capture("products", "products", false, 3));
    awaitCompactionOfSecondRecord("shop.public.products");

    try (Connection gateway = cluster.connect(0)) {
      run(gateway, "create index on products (n)");
      assertThat(Rows.of(gateway, "select n from products where id = 1")).containsExactly("1");
      assertThatThrownBy(() -> Rows.of(gateway, "select manual from products where id = 1"))
          .hasMessageContaining("left out a value of column \"manual\"");
    }
  }

  private static void createTableAndSource(
      String name, String envelope, String options, Map<String, String> topicSettings)
      throws Exception {
    change("create table " + name + COLUMNS);
    kafka.createTopic("shop.public." + name, 1, topicSettings);
    try (Connection gateway = cluster.connect(0)) {
      run(
          gateway,
          "create source %s %s with (connector = 'kafka', brokers = '%s', topic = 'shop.public.%1$s', format = 'json', envelope = '%4$s'%5$s)"
              .formatted(name, COLUMNS, kafka.address(), envelope, options));
    }
  }

  private static void change(String... statements) throws Exception {
    try (Connection database = postgres.connect()) {
      run(database, statements);
    }
  }

  private static List<ChangeEvent<String, String>> capture(
      String table, String slot, boolean withSchemas, int count) throws Exception {
    return capture(table, slot, withSchemas, count, Map.of());
  }

  /** Runs Debezium from a slot, and its stored position, until it has sent so many records. */
  private static List<ChangeEvent<String, String>> capture(
      String table, String slot, boolean withSchemas, int count, Map<String, String> more)
      throws Exception {
    Properties settings = DebeziumTest.settings(postgres);
    settings.putAll(more);
    settings.putAll(
        Map.of(
            "offset.storage",
            "org.apache.kafka.connect.storage.FileOffsetBackingStore",
            "offset.storage.file.filename",
            dir.resolve(slot).toString(),
            "offset.flush.interval.ms",
            "0",
            "slot.name",
            slot,
            "table.include.list",
            "public." + table,
            "message.key.columns",
            "public.%s:id".formatted(table),
            "converter.schemas.enable",
            Boolean.toString(withSchemas)));
    BlockingQueue<ChangeEvent<String, String>> arrived = new LinkedBlockingQueue<>();
    List<ChangeEvent<String, String>> events = new ArrayList<>();
    try (DebeziumEngine<ChangeEvent<String, String>> debezium =
        DebeziumEngine.create(Json.class, Json.class, Json.class)
            .using(settings)
            .notifying((batch, committer) -> {
              for (ChangeEvent<String, String> event : batch) {
                committer.markProcessed(event);
              }
              committer.markBatchFinished();
              arrived.addAll(batch);
            })
            .build()) {
      Thread.ofPlatform().daemon().start(debezium);
      while (events.size() < count) {
        events.add(arrived.poll(PATIENCE_SECONDS, SECONDS));
        assertThat(events.getLast()).as("record %d of %d", events.size(), count).isNotNull();
      }
    }
    assertThat(arrived).isEmpty();
    return events;
  }

  private static void send(List<ChangeEvent<String, String>> events) throws Exception {
    for (ChangeEvent<String, String> event : events) {
      var record = new ProducerRecord<>(event.destination(), event.key(), event.value());
      for (Header<String> header : event.<String>headers()) {
        record.headers().add(header.getKey(), header.getValue().getBytes(UTF_8));
      }
      producer.send(record).get();
    }
  }

  private static KafkaConsumer<String, String> consumer() {
    return new KafkaConsumer<>(
        Map.of("bootstrap.servers", kafka.address()),
        new StringDeserializer(),
        new StringDeserializer());
  }

  private static void assertEqual(String table) throws Exception {
    String query = "select id, n, md5(manual) from " + table;
    TopicPartition partition = new TopicPartition("shop.public." + table, 0);
    try (Connection database = postgres.connect();
        Connection gateway = cluster.connect(0);
        var consumer = consumer()) {
      long last = consumer.endOffsets(List.of(partition)).get(partition) - 1;
      run(
          gateway,
          "create materialized view if not exists %s_copy as table %1$s".formatted(table),
          "select wait_for_offset('%s', 0, %d)".formatted(table, last));
      assertThat(Rows.of(gateway, query + "_copy")).isEqualTo(Rows.of(database, query));
    }
  }

  /** Each round appends a record of a key of its own, so that the log's last segment is closed. */
  private static void awaitCompactionOfSecondRecord(String topic) throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (var consumer = consumer()) {
      consumer.assign(List.of(partition));
      AtomicInteger ids = new AtomicInteger(100);
      eventually()
          .pollInterval(Duration.ofMillis(200))
          .until(() -> {
            int id = ids.getAndIncrement();
            String value = "{\"op\":\"c\",\"after\":{\"id\":%d,\"n\":0}}".formatted(id);
            producer.send(new ProducerRecord<>(topic, "" + id, value)).get();
            consumer.seek(partition, 1);
            var records = consumer.poll(Duration.ofSeconds(1)).records(partition);
            return !records.isEmpty() && records.getFirst().offset() > 1;
          });
    }
  }
}
