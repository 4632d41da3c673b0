package io.tidemark.bench.peakday;

import com.google.common.collect.Sets;
import io.tidemark.bench.check.Verdict;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a consumer makes of the topic to which {@code country_hops} is sent. */
final class HopAlerts {
  static final String TOPIC = "hop_alerts";
  static final int PARTITIONS = 8;

  private record Alert(long epoch, long[] row) {}

  private final Map<Integer, Alert> latest = new HashMap<>();
  private final Verdict verdict;
  private long records;

  HopAlerts(Verdict verdict) {
    this.verdict = verdict;
  }

  /** Takes in all committed records, and returns their number. */
  long readAll(String brokers) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    try (var consumer =
            new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
      IntStream.range(0, PARTITIONS)
          .forEach(
              number -> partitions.put(new TopicPartition(TOPIC, number), OffsetSpec.latest()));
      consumer.assign(partitions.keySet());
      // The consumer's own end offsets lack a commit whose markers are still on their way.
      var ends =
          admin.listOffsets(partitions).all().toCompletionStage().toCompletableFuture().join();
      long deadlineMillis = System.currentTimeMillis() + FraudRules.PATIENCE.toMillis();
      while (ends.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue().offset())) {
        if (System.currentTimeMillis() > deadlineMillis) {
          verdict.addWrong(TOPIC + " cannot be read to its end");
          break;
        }
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
          byte[] epoch = record.headers().lastHeader("tidemark-epoch").value();
          take(
              Long.parseLong(new String(epoch, StandardCharsets.UTF_8)),
              record.key(),
              record.value());
        }
      }
    }
    return records;
  }

  /** No order takes a buyer's last hop away, so no record may be a delete. */
  void take(long epoch, String key, @Nullable String value) {
    records++;
    int buyer = JsonMapper.shared().readTree(key).required("buyer_id").asInt();
    if (value == null) {
      wrong(buyer, "is deleted at epoch " + epoch);
      return;
    }
    JsonNode fields = JsonMapper.shared().readTree(value);
    long[] row = {
      fields.required("buyer_id").asLong(),
      fields.required("hops").asLong(),
      Instant.parse(fields.required("last_seen").asString()).toEpochMilli()
    };
    Alert before = latest.put(buyer, new Alert(epoch, row));
    if (before != null
        && (before.epoch >= epoch || before.row[1] > row[1] || Arrays.equals(before.row, row))) {
      wrong(
          buyer,
          "has %s at epoch %d, after %s at epoch %d"
              .formatted(value, epoch, Arrays.toString(before.row), before.epoch));
    }
  }

  /** Compares each buyer's last record with the row that the view must have. */
  void compare(Map<Integer, long[]> expected) {
    for (int buyer : Sets.union(expected.keySet(), latest.keySet())) {
      Alert alert = latest.get(buyer);
      long[] row = alert == null ? null : alert.row;
      if (!Arrays.equals(row, expected.get(buyer))) {
        wrong(
            buyer,
            "ends with "
                + Arrays.toString(row)
                + " instead of "
                + Arrays.toString(expected.get(buyer)));
      }
    }
  }

  private void wrong(int buyer, String what) {
    verdict.addWrong("topic " + TOPIC + ": buyer " + buyer + " " + what);
  }
}
