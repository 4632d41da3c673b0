package io.tidemark.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.plan.SinkProgress;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The compacted topic that holds the {@link SliceProgress} of each slice, under its name. Beside it
 * lies a note that the slice has had a writer, with the id of its topic. All calls block.
 */
final class ProgressTopic {
  /** Compaction leaves the newest segment alone, and a new sink has to read all of that. */
  private static final int SEGMENT_BYTES = 16 << 20;

  private static final int FIRST_WINDOW = 1024;
  private static final String OPENED = "/opened";
  private static final Duration POLL = Duration.ofMillis(20);

  /** A writer that is alive has a transaction open here for just one round trip. */
  private static final long PATIENCE_NANOS = KafkaSink.TIMEOUT.toNanos() / 3;

  private final KafkaSink sink;
  private final SinkBrokers brokers;
  private final TopicPartition partition;

  /**
   * What was read of the slices that write one topic.
   *
   * @param progress the latest comes last
   * @param slices also those that have opened, but sent nothing
   */
  record Contents(SequencedMap<String, SliceProgress> progress, Set<String> slices) {}

  ProgressTopic(KafkaSink sink, SinkBrokers brokers) {
    this.sink = sink;
    this.brokers = brokers;
    partition = new TopicPartition(sink.progressTopic, 0);
  }

  static ProducerRecord<byte[], byte[]> record(KafkaSink sink, String key, String value) {
    return new ProducerRecord<>(sink.progressTopic, 0, key.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  static ProducerRecord<byte[], byte[]> noteOfOpening(
      KafkaSink sink, String slice, String topicId) {
    return record(sink, slice + OPENED, topicId);
  }

  boolean exists() throws ExecutionException, InterruptedException {
    return brokers.describe(partition.topic()).isPresent();
  }

  void create(int replicas) throws ExecutionException, InterruptedException {
    NewTopic topic =
        new NewTopic(partition.topic(), 1, (short) replicas)
            .configs(
                Map.of(
                    TopicConfig.CLEANUP_POLICY_CONFIG,
                    TopicConfig.CLEANUP_POLICY_COMPACT,
                    TopicConfig.SEGMENT_BYTES_CONFIG,
                    Integer.toString(SEGMENT_BYTES)));
    var _ =
        SinkBrokers.unless(
            brokers.admin.createTopics(List.of(topic)).topicId(topic.name()),
            TopicExistsException.class);
  }

  /**
   * Fails if retention would remove the position of a quiet slice, as far as this login can see.
   */
  void requireKeptForGood() throws ExecutionException, InterruptedException {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, partition.topic());
    if (SinkBrokers.unless(
            brokers.admin.describeConfigs(List.of(topic)).all(),
            AuthorizationException.class,
            UnknownTopicOrPartitionException.class)
        .map(configs -> configs.get(topic))
        .filter(ProgressTopic::expires)
        .isPresent()) {
      throw new SinkFailure(
          SinkFailure.Kind.LASTING,
          "the progress topic %s would delete the sink's position; give it cleanup.policy = compact, and then create or resume the sink"
              .formatted(partition.topic()));
    }
  }

  private static boolean expires(Config config) {
    return setting(config, TopicConfig.CLEANUP_POLICY_CONFIG)
            .contains(TopicConfig.CLEANUP_POLICY_DELETE)
        && !(setting(config, TopicConfig.RETENTION_MS_CONFIG).startsWith("-")
            && setting(config, TopicConfig.RETENTION_BYTES_CONFIG).startsWith("-"));
  }

  private static String setting(Config config, String name) {
    ConfigEntry entry = config.get(name);
    return entry == null ? "" : String.valueOf(entry.value());
  }

  /** Asks where it ends. A broker that has lost the lead without knowing it names too little. */
  long claimedEnd() throws ExecutionException, InterruptedException {
    return brokers
        .admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  /**
   * Reads back from an offset, until it has the committed progress of some slices or all there is.
   */
  Contents read(List<String> slices, String topicId, long endOffset)
      throws ExecutionException, InterruptedException {
    SequencedMap<String, String> latestFirst = new LinkedHashMap<>();
    try (var consumer = brokers.newConsumer(IsolationLevel.READ_COMMITTED, "earliest")) {
      consumer.assign(List.of(partition));
      long end = endOffset;
      for (long window = FIRST_WINDOW;
          end > 0 && !latestFirst.keySet().containsAll(slices);
          window *= 16) {
        long start = Math.max(0, end - window);
        lastValues(consumer, start, end).reversed().forEach(latestFirst::putIfAbsent);
        end = start;
      }
    }
    Contents contents = new Contents(new LinkedHashMap<>(), new HashSet<>());
    latestFirst
        .reversed()
        .forEach((key, value) -> {
          if (value.startsWith(topicId)) {
            contents.slices.add(sliceOf(key));
            if (!key.endsWith(OPENED)) {
              contents.progress.put(key, SliceProgress.parse(value));
            }
          } else if (slices.contains(key)) {
            throw sink.recreated();
          }
        });
    return contents;
  }

  private SequencedMap<String, String> lastValues(
      KafkaConsumer<String, String> consumer, long start, long end)
      throws ExecutionException, InterruptedException {
    SequencedMap<String, String> values = new LinkedHashMap<>();
    consumer.seek(partition, start);
    long movedNanos = System.nanoTime();
    long freedOffset = -1;
    for (long offset = start; offset < end; offset = consumer.position(partition)) {
      for (ConsumerRecord<String, String> record : consumer.poll(POLL)) {
        if (isOfASlice(record)) {
          var _ = values.putLast(record.key(), String.valueOf(record.value()));
        }
      }
      long waitedNanos = System.nanoTime() - movedNanos;
      if (consumer.position(partition) > offset) {
        movedNanos = System.nanoTime();
      } else if (waitedNanos > PATIENCE_NANOS) {
        long stable = consumer.endOffsets(List.of(partition)).getOrDefault(partition, end);
        if (stable < end && stable > freedOffset) {
          endTransactionAt(stable);
          freedOffset = stable;
          movedNanos = System.nanoTime();
        } else if (waitedNanos > KafkaSink.TIMEOUT.toNanos()) {
          throw new SinkFailure(
              SinkFailure.Kind.PASSING,
              "the progress topic %s cannot be read past offset %d: a transaction is open there, or its broker is behind"
                  .formatted(partition.topic(), Math.min(offset, stable)));
        }
      }
    }
    return values;
  }

  /** Otherwise the writer of a sink that is gone would hold up all others until its timeout. */
  private void endTransactionAt(long offset) throws ExecutionException, InterruptedException {
    try (var consumer = brokers.newConsumer(IsolationLevel.READ_UNCOMMITTED, "earliest")) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      for (ConsumerRecord<String, String> record :
          consumer.poll(Duration.ofNanos(PATIENCE_NANOS))) {
        if (record.offset() == offset && isOfASlice(record)) {
          brokers.fence(List.of(sliceOf(record.key())));
        }
      }
    }
  }

  private static boolean isOfASlice(ConsumerRecord<String, String> record) {
    return record.key() != null && record.key().startsWith(SinkProgress.Identity.SLICE_PREFIX);
  }

  private static String sliceOf(String key) {
    return key.replace(OPENED, "");
  }
}
