package io.tidemark.systemtests.recovery;

import io.tidemark.bench.load.Scripts;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.postgresql.PGConnection;

/** A PostgreSQL server that runs Marrowgate's views over the JSON that Kafka holds. */
final class PostgresOracle implements AutoCloseable {
  private final PostgresServer server = PostgresServer.start();
  private final Connection connection = server.connect();

  /** Loads each partition up to its offset, and creates the views. */
  PostgresOracle(String brokers, Map<TopicPartition, Long> nextOffsets)
      throws IOException, SQLException {
    try (Statement sql = connection.createStatement()) {
      sql.execute("SET TIME ZONE 'UTC'");
      sql.execute("CREATE TABLE events (topic text, body json)");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY events FROM STDIN", new StringReader(read(brokers, nextOffsets)));
      for (String source : Scripts.sources(brokers)) {
        sql.execute(
            source
                .replace("CREATE SOURCE", "CREATE TABLE")
                .replaceAll("(?s)WITH \\(connector.*", ""));
      }
      for (String topic :
          nextOffsets.keySet().stream().map(TopicPartition::topic).distinct().toList()) {
        sql.execute(
            "INSERT INTO %1$s SELECT r.* FROM events, json_populate_record(NULL::%1$s, body) AS r WHERE topic = '%1$s'"
                .formatted(topic));
      }
      for (String view : Scripts.views()) {
        sql.execute(view);
      }
    }
  }

  Connection connection() {
    return connection;
  }

  @Override
  public void close() throws SQLException {
    try (server) {
      connection.close();
    }
  }

  private static String read(String brokers, Map<TopicPartition, Long> nextOffsets) {
    StringBuilder lines = new StringBuilder();
    Map<String, Object> settings = Map.of("bootstrap.servers", brokers, "max.poll.records", 50_000);
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(nextOffsets.keySet());
      consumer.seekToBeginning(nextOffsets.keySet());
      while (nextOffsets.entrySet().stream()
          .anyMatch(next -> consumer.position(next.getKey()) < next.getValue())) {
        for (ConsumerRecord<String, String> event : consumer.poll(Duration.ofMillis(200))) {
          if (event.offset()
              < nextOffsets.get(new TopicPartition(event.topic(), event.partition()))) {
            lines.append(event.topic()).append('\t').append(event.value()).append('\n');
          }
        }
      }
    }
    return lines.toString();
  }
}
