package io.tidemark.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.sink.SliceProgress.Mark;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * The compacted topic that holds the {@link SliceProgress} of each slice, under its name. Beside it
 * lies a note that the slice has had a writer, with the id of its topic, and one for each partition
 * in which it has set out to write another sink's commit marker again. A sink without a snapshot
 * also notes where its topic ended when it began. All calls block.
 */
final class ProgressTopic {
  /** Compaction leaves the newest segment alone, and a new sink has to read all of that. */
  private static final int SEGMENT_BYTES = 16 << 20;

  private static final int SAFE_REPLICAS = 3;
  private static final int FIRST_WINDOW = 1024;
  private static final String OPENED = "/opened";

  /** Releases up to 0.6.0 take any other new key for a position. */
  private static final String BEGAN = "/began" + OPENED;

  private static final String MENDS = "/mends/";
  private static final int FETCH_BYTES = 1 << 20;

  private final KafkaSink sink;
  private final SinkBrokers brokers;
  private final TopicPartition partition;

  /**
   * What was read of the slices that write one topic.
   *
   * @param progress the latest comes last
   * @param slices also those that have opened, but sent nothing
   * @param strangers the slices that wrote another topic, which may have had the same name
   * @param mends by slice and partition, the offset in its last {@link #noteOfMending}. Those that
   *     are older than the slice's progress may be missing.
   * @param beginnings by slice, its {@link #noteOfBeginning}, if the reading went back that far
   */
  record Contents(
      SequencedMap<String, SliceProgress> progress,
      Set<String> slices,
      Set<String> strangers,
      Map<String, Map<Integer, Long>> mends,
      Map<String, Map<Integer, Mark>> beginnings) {
    Contents() {
      this(
          new LinkedHashMap<>(),
          new HashSet<>(),
          new HashSet<>(),
          new HashMap<>(),
          new HashMap<>());
    }

    SequencedMap<String, String> positions() {
      SequencedMap<String, String> positions = new LinkedHashMap<>();
      progress.forEach((slice, found) -> positions.put(slice, found.position()));
      return positions;
    }
  }

  ProgressTopic(KafkaSink sink, SinkBrokers brokers) {
    this(sink, brokers, sink.progressTopic);
  }

  /** Takes the name of any sink's progress topic. */
  ProgressTopic(KafkaSink sink, SinkBrokers brokers, String name) {
    this.sink = sink;
    this.brokers = brokers;
    partition = new TopicPartition(name, 0);
  }

  static ProducerRecord<byte[], byte[]> record(KafkaSink sink, String key, String value) {
    return record(sink.progressTopic, key, value);
  }

  private static ProducerRecord<byte[], byte[]> record(String topic, String key, String value) {
    return new ProducerRecord<>(topic, 0, key.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  ProducerRecord<byte[], byte[]> noteOfOpening(String slice, String topicId) {
    return record(partition.topic(), slice + OPENED, topicId);
  }

  /** Returns a record that says that all up to some marks is older than the slice's sink. */
  ProducerRecord<byte[], byte[]> noteOfBeginning(
      String slice, String topicId, Map<Integer, Mark> ends) {
    return record(
        partition.topic(), slice + BEGAN, new SliceProgress(topicId, null, ends, "").text());
  }

  /** Returns a record that says that a transaction which hangs at an offset was committed. */
  ProducerRecord<byte[], byte[]> noteOfMending(
      String slice, String topicId, Holdups.Holdup orphan) {
    return record(
        partition.topic(), slice + MENDS + orphan.partition(), topicId + " " + orphan.offset());
  }

  /** Returns a record that says nothing of any slice. */
  ProducerRecord<byte[], byte[]> emptyNote() {
    return record(partition.topic(), "end", "");
  }

  /**
   * Waits until the transactions that the topic's sinks have open before a note have ended, and
   * returns whether they did in time. While the note's own stays open, that of no later note gets
   * its turn. One that has lost its marker does not count.
   */
  boolean awaitTurn(long noteOffset) throws ExecutionException, InterruptedException {
    Patience patience = new Patience();
    TopicNeighbours neighbours = new TopicNeighbours(sink, brokers);
    while (SliceMarkers.ongoingBefore(brokers, partition, noteOffset).stream()
        .anyMatch(neighbours::mayInclude)) {
      if (!patience.tryPause()) {
        return false;
      }
    }
    return true;
  }

  boolean exists() throws ExecutionException, InterruptedException {
    return brokers.describe(partition.topic()).isPresent();
  }

  /** Returns why it would not outlast the loss of a broker that a sink's topic outlasts, if so. */
  Optional<String> whyWeakerThan(int replicas) throws ExecutionException, InterruptedException {
    int needed = Math.min(replicas, SAFE_REPLICAS);
    return brokers
        .describe(partition.topic())
        .map(SinkBrokers::replicasOf)
        .filter(own -> own < needed)
        .map(own ->
            "the progress topic %s has fewer replicas than topic %s (%d), so a lost broker could end the sink; reassign it to %d brokers, or create the sink with a new progress_topic"
                .formatted(partition.topic(), sink.topic, own, needed));
  }

  /** Later sinks share it, so it gets more replicas than the first one's topic if it can. */
  void create(int topicReplicas) throws ExecutionException, InterruptedException {
    int brokerCount = brokers.admin.describeCluster().nodes().get().size();
    int replicas = Math.max(topicReplicas, Math.min(SAFE_REPLICAS, brokerCount));
    try {
      create(replicas, Map.of(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(SEGMENT_BYTES)));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RetriableException) {
        throw e;
      }
      // Services refuse a setting with various errors. One with another cause comes again.
      create(replicas, Map.of());
    }
  }

  private void create(int replicas, Map<String, String> wishes)
      throws ExecutionException, InterruptedException {
    Map<String, String> settings = new HashMap<>(wishes);
    settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);
    NewTopic topic = new NewTopic(partition.topic(), 1, (short) replicas).configs(settings);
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
    return brokers.offsetOf(partition, OffsetSpec.latest());
  }

  /** Reads back from an offset, until it has the progress of some slices or all there is. */
  Contents read(List<String> slices, String topicId, long endOffset)
      throws ExecutionException, InterruptedException {
    ProgressScan scan = new ProgressScan();
    long first = brokers.offsetOf(partition, OffsetSpec.earliest());
    try (BrokerLogs logs = new BrokerLogs(sink)) {
      long end = endOffset;
      for (long window = FIRST_WINDOW; end > first && !scan.hasAll(slices); window *= 16) {
        long start = Math.max(first, end - window);
        readWindow(logs, scan, start, end);
        end = start;
      }
    }
    Contents contents = new Contents();
    for (ProgressScan.Entry entry : scan.entries()) {
      int mends = entry.key().indexOf(MENDS);
      if (!entry.value().startsWith(topicId)) {
        contents.strangers.add(entry.key());
      } else if (entry.key().endsWith(BEGAN)) {
        contents.beginnings.put(
            entry.key().replace(BEGAN, ""),
            requireNonNull(SliceProgress.parse(entry.value()).marks()));
      } else if (mends >= 0) {
        contents
            .mends
            .computeIfAbsent(entry.key().substring(0, mends), _ -> new HashMap<>())
            .put(
                Integer.valueOf(entry.key().substring(mends + MENDS.length())),
                Long.valueOf(entry.value().substring(topicId.length() + 1)));
      } else {
        contents.slices.add(sliceOf(entry.key()));
        if (!entry.key().endsWith(OPENED)) {
          contents.progress.put(entry.key(), SliceProgress.parse(entry.value()));
        }
      }
    }
    return contents;
  }

  Contents readAll(String topicId, long endOffset) throws ExecutionException, InterruptedException {
    // No slice has this name.
    return read(List.of(""), topicId, endOffset);
  }

  /** Reads back for the sink's own slices, which cannot go on in another topic. */
  Contents readOwn(List<String> slices, String topicId, long endOffset)
      throws ExecutionException, InterruptedException {
    return requireSameTopic(slices, read(slices, topicId, endOffset));
  }

  Contents requireSameTopic(List<String> slices, Contents contents) {
    if (slices.stream().anyMatch(contents.strangers::contains)) {
      throw sink.recreated();
    }
    return contents;
  }

  private void readWindow(BrokerLogs logs, ProgressScan scan, long start, long end)
      throws ExecutionException, InterruptedException {
    Node leader =
        brokers
            .describe(partition.topic())
            .map(topic -> topic.partitions().getFirst().leader())
            .orElse(null);
    Patience patience = new Patience();
    for (long next = start; next < end; ) {
      long offset = next;
      next =
          logs.fetch(
              leader,
              partition,
              offset,
              FETCH_BYTES,
              IsolationLevel.READ_UNCOMMITTED,
              answer -> scan.add(FetchResponse.recordsOrFail(answer), offset, end));
      if (next > offset) {
        patience = new Patience();
      } else {
        patience.pause(
            "the progress topic %s cannot be read past offset %d, since its broker is behind"
                .formatted(partition.topic(), offset));
      }
    }
    scan.endWindow();
  }

  /**
   * Ends a slice's transaction that hangs here, which would keep the topic from being compacted.
   */
  void mend(SliceMarkers markers) throws ExecutionException, InterruptedException {
    markers.mend(List.of(partition), _ -> Long.MAX_VALUE);
  }

  private static String sliceOf(String key) {
    return key.replace(OPENED, "");
  }
}
