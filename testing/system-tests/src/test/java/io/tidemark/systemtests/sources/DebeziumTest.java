package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hamcrest.Matchers.equalTo;

import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Debezium itself, with its default settings, feeds a view from a PostgreSQL table. */
class DebeziumTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final String TOPIC = "shop.public.stock";
  private static final String COLUMNS =
      """
      (id bigint primary key, on_hand integer, cost numeric(12, 2), ratio numeric, since date,
       counted timestamp, valid_to timestamptz, manual text, details jsonb, tags text[], sizes integer[],
       prices numeric(6, 2)[], scan bytea)\
      """;

  /** Values that PostgreSQL keeps outside the row, and that an update therefore leaves out. */
  private static final String MAKE_LARGE =
      """
      update stock set (manual, details, tags, sizes, scan) =
        (select string_agg(h, ''), jsonb_agg(h), array_agg(h), array_agg(hashtext(h)), string_agg(h, '')::bytea
         from generate_series(1, 1000) n, md5(n || '/' || id) h)
      where id % 10 = 0\
      """;

  private final CompletableFuture<String> ended = new CompletableFuture<>();

  @Test
  void theViewEqualsTheTableThroughChangesAndAKill(@TempDir Path dir) throws Exception {
    try (PostgresServer postgres = PostgresServer.start("-c wal_level=logical");
        KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
        Connection database = postgres.connect();
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address()),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic(TOPIC, 3);
      run(database, "create table stock " + COLUMNS, insert(1, 50), MAKE_LARGE);
      try (Connection gateway = cluster.connect(0)) {
        run(
            gateway,
            "create source stock_changes %s with (connector = 'kafka', brokers = '%s', topic = '%s', format = 'json', envelope = 'debezium')"
                .formatted(COLUMNS, kafka.address(), TOPIC),
            "create materialized view stock as select * from stock_changes");
      }
      try (DebeziumEngine<ChangeEvent<String, String>> debezium =
          DebeziumEngine.create(Json.class)
              .using(settings(postgres))
              .using((_, message, error) -> ended.complete(message + ": " + error))
              .notifying(event -> {
                var _ =
                    producer.send(
                        new ProducerRecord<>(event.destination(), event.key(), event.value()));
              })
              .build()) {
        Thread.ofPlatform().daemon().start(debezium);
        awaitEqual(cluster, database);

        run(database, insert(51, 100), "update stock set on_hand = on_hand - 1", MAKE_LARGE);
        run(database, "delete from stock where id % 7 = 0");
        run(database, "update stock set id = id + 1000 where id % 10 = 3");
        cluster.kill(1);
        run(database, "update stock set cost = cost * -1.1, details = 'null' where id % 4 = 0");
        run(
            database,
            "update stock set valid_to = 'infinity', counted = '-infinity', since = 'infinity' where id % 9 = 0");
        run(database, "update stock set since = '-infinity', counted = 'infinity' where id = 1");
        awaitEqual(cluster, database);

        cluster.restart();
        // A new key's event has the large values only if the old row is logged whole.
        run(database, "alter table stock replica identity full");
        run(database, "update stock set id = -id where id % 10 = 0", insert(7, 7));
        run(database, "delete from stock where id % 3 = 0");
        awaitEqual(cluster, database);
      }
    }
  }

  private static String insert(int first, int last) {
    return """
    insert into stock
    select n, n * 3, n * 1.25, n + 0.0000000000000000000001, date '2027-01-04' + n, timestamp '2027-01-04 10:00:00.123456' + n * interval '1 hour',
           case when n %% 2 = 0 then timestamptz '2027-01-04 22:00+02' end, 'é "' || n,
           jsonb_build_object('n', n, 'tags', array['a', null]), array['x y', null], array[n], array[1.5, n], '\\x00ff'
    from generate_series(%d, %d) n\
    """
        .formatted(first, last);
  }

  static Properties settings(PostgresServer postgres) {
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "name", "stock",
            "connector.class", "io.debezium.connector.postgresql.PostgresConnector",
            "offset.storage", "org.apache.kafka.connect.storage.MemoryOffsetBackingStore",
            "plugin.name", "pgoutput",
            "topic.prefix", "shop",
            "database.hostname", "127.0.0.1",
            "database.port", Integer.toString(postgres.port()),
            "database.user", "postgres",
            "database.dbname", "postgres"));
    return settings;
  }

  private void awaitEqual(LocalCluster cluster, Connection database) throws Exception {
    String query =
        "select id, on_hand, cost, ratio, since, counted, valid_to at time zone 'UTC', md5(manual),"
            + " md5(details::text), md5(tags::text), md5(sizes::text), prices, md5(scan::text) from stock";
    String rejected = "select reason from tidemark.rejected_events";
    List<String> expected = Rows.of(database, query);
    eventually()
        .atMost(PATIENCE)
        .until(
            () -> {
              assertThat(ended).as("Debezium's engine").isNotDone();
              try (Connection gateway = cluster.connect(0)) {
                List<String> actual = Rows.of(gateway, query);
                assertThat(Rows.of(gateway, rejected)).isEmpty();
                return actual;
              } catch (SQLException e) {
                assertThat(e.getSQLState()).as(e.getMessage()).isIn("57P03", "53000");
                return List.of(e.getMessage());
              }
            },
            equalTo(expected));
  }

  static void run(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
