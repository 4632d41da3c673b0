package io.tidemark.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.SinkFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * The compacted topic that holds the position of each slice, under its name. A value starts with
 * the id of the topic that the slice writes. All calls block.
 */
final class ProgressTopic implements AutoCloseable {
  /** Compaction leaves the newest segment alone, and a new sink has to read all of that. */
  private static final int SEGMENT_BYTES = 16 << 20;

  private static final int FIRST_WINDOW = 1024;

  private final KafkaSink sink;
  private final TopicPartition partition;
  private final Admin admin;

  ProgressTopic(KafkaSink sink) {
    this.sink = sink;
    partition = new TopicPartition(sink.progressTopic, 0);
    admin = Admin.create(sink.clientSettings());
  }

  static ProducerRecord<byte[], byte[]> record(
      KafkaSink sink, String slice, Uuid target, String position) {
    return new ProducerRecord<>(
        sink.progressTopic, 0, slice.getBytes(UTF_8), (target + " " + position).getBytes(UTF_8));
  }

  /** Asks for the sink's own topic, which a producer's question might create. */
  TopicDescription describeTarget() throws ExecutionException, InterruptedException {
    return describe(sink.topic)
        .orElseThrow(() ->
            new SinkFailure(SinkFailure.Kind.MISSING, "topic " + sink.topic + " does not exist"));
  }

  /** Allows for a topic that has just been created, of which brokers learn a moment later. */
  TopicDescription awaitTarget() throws ExecutionException, InterruptedException {
    long deadline = System.nanoTime() + KafkaSink.TIMEOUT.toNanos() / 3;
    while (describe(sink.topic).isEmpty() && System.nanoTime() - deadline < 0) {
      Thread.sleep(100);
    }
    return describeTarget();
  }

  /** Fails unless the sink's topic is still the one with this id. */
  void requireTarget(Uuid id) throws ExecutionException, InterruptedException {
    if (!describeTarget().topicId().equals(id)) {
      throw recreated();
    }
  }

  private SinkFailure recreated() {
    return new SinkFailure(
        SinkFailure.Kind.LASTING,
        "topic %s was deleted and created again; drop the sink and create it again"
            .formatted(sink.topic));
  }

  boolean exists() throws ExecutionException, InterruptedException {
    return describe(partition.topic()).isPresent();
  }

  /** Creates the progress topic if need be, with as many replicas as the sink's own has. */
  void createLike(TopicDescription target) throws ExecutionException, InterruptedException {
    if (exists()) {
      return;
    }
    NewTopic topic =
        new NewTopic(partition.topic(), 1, (short) target.partitions().getFirst().replicas().size())
            .configs(
                Map.of(
                    TopicConfig.CLEANUP_POLICY_CONFIG,
                    TopicConfig.CLEANUP_POLICY_COMPACT,
                    TopicConfig.SEGMENT_BYTES_CONFIG,
                    Integer.toString(SEGMENT_BYTES)));
    var _ =
        unless(
            TopicExistsException.class, admin.createTopics(List.of(topic)).topicId(topic.name()));
  }

  /** Returns the last committed position of those slices that have one. */
  List<String> read(List<String> slices, Uuid target)
      throws ExecutionException, InterruptedException {

    // This includes open transactions, since another slice's may lie before the last record of
    // ours.
    long end =
        admin
            .listOffsets(Map.of(partition, OffsetSpec.latest()))
            .partitionResult(partition)
            .get()
            .offset();
    Map<String, Object> settings = sink.clientSettings();
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 20);
    Map<String, String> found = new HashMap<>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      for (long window = FIRST_WINDOW; end > 0 && found.size() < slices.size(); window *= 16) {
        long start = Math.max(0, end - window);
        lastValues(consumer, slices, start, end).forEach(found::putIfAbsent);
        end = start;
      }
    }
    return found.values().stream().map(value -> positionIn(value, target)).toList();
  }

  private Map<String, String> lastValues(
      KafkaConsumer<String, String> consumer, List<String> slices, long start, long end) {
    Map<String, String> values = new HashMap<>();
    consumer.assign(List.of(partition));
    consumer.seek(partition, start);
    long movedNanos = System.nanoTime();
    for (long offset = start; offset < end; offset = consumer.position(partition)) {
      for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(20))) {
        if (record.key() != null && slices.contains(record.key())) {
          values.put(record.key(), String.valueOf(record.value()));
        }
      }
      if (consumer.position(partition) > offset) {
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > KafkaSink.TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "topic %s cannot be read past offset %d".formatted(partition.topic(), offset));
      }
    }
    return values;
  }

  private String positionIn(String value, Uuid target) {
    String prefix = target + " ";
    if (!value.startsWith(prefix)) {
      throw recreated();
    }
    return value.substring(prefix.length());
  }

  private Optional<TopicDescription> describe(String topic)
      throws ExecutionException, InterruptedException {
    return unless(
            UnknownTopicOrPartitionException.class,
            admin.describeTopics(List.of(topic)).allTopicNames())
        .map(topics -> topics.get(topic));
  }

  private static <T> Optional<T> unless(Class<? extends Exception> expected, Future<T> answer)
      throws ExecutionException, InterruptedException {
    try {
      return Optional.of(answer.get());
    } catch (ExecutionException e) {
      if (expected.isInstance(e.getCause())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
