package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A broker, and what the tests of archives do with it. */
final class ArchiveRig implements AutoCloseable {
  static final long FIRST_MILLIS = 1_700_000_000_000L;

  final KafkaBroker kafka;

  ArchiveRig(Path dir) {
    kafka = KafkaBroker.start(dir);
  }

  /** Its records' times lie in the past, so only {@link #expire} removes them. */
  void createTopic(String topic, int partitions) {
    kafka.createTopic(topic, partitions, Map.of("retention.ms", "-1"));
  }

  /** Returns the statement for a source over the topic of its name. */
  String source(String name, String columns, String options) {
    return "CREATE SOURCE %1$s (%2$s) WITH (connector = 'kafka', brokers = '%3$s', topic = '%1$s', %4$s)"
        .formatted(name, columns, kafka.address(), options);
  }

  KafkaProducer<byte[], byte[]> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", kafka.address());
    all.putIfAbsent("compression.type", "lz4");
    all.put("max.in.flight.requests.per.connection", 1);
    return new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Sends the events {@code {"id": N}}, to the partitions in turns. */
  void produce(String topic, int partitions, int from, int to) {
    try (var producer = producer(Map.of())) {
      for (int id = from; id < to; id++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    topic,
                    id % partitions,
                    FIRST_MILLIS + id,
                    null,
                    ("{\"id\": " + id + "}").getBytes(UTF_8)));
      }
    }
  }

  /** Removes all of a topic's records. */
  void expire(String topic, int partitions) throws Exception {
    try (Admin admin = kafka.admin()) {
      Map<TopicPartition, RecordsToDelete> all = new HashMap<>();
      for (int p = 0; p < partitions; p++) {
        all.put(new TopicPartition(topic, p), RecordsToDelete.beforeOffset(-1));
      }
      admin.deleteRecords(all).all().get();
    }
  }

  /** Waits until a source has read so many offsets, and its archive has them. */
  static void awaitArchived(Connection sql, String source, long offsets) {
    await(
        sql,
        "SELECT sum(next_offset) FROM tidemark.source_offsets WHERE source = '%s'"
            .formatted(source),
        "" + offsets);
    await(
        sql,
        "SELECT sum(next_offset) FROM tidemark.archive_offsets WHERE source = '%s'"
            .formatted(source),
        "" + offsets);
  }

  static void assertFails(Connection sql, String statement, String state, String words) {
    assertThatThrownBy(() -> run(sql, statement))
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
  }

  /** Has DuckDB answer a query, in which FILES stands for all Parquet files under a folder. */
  static String askDuckDb(Path folder, String query) throws SQLException {
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      return run(duck, query.replace("FILES", "read_parquet('%s/**/*.parquet')".formatted(folder)));
    }
  }

  static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(file -> file.toString().endsWith(".parquet")).sorted().toList();
    }
  }

  @Override
  public void close() {
    kafka.close();
  }
}
