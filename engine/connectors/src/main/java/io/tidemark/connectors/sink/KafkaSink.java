package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.TargetSurvey;
import io.tidemark.connectors.kafka.KafkaSource;
import io.tidemark.connectors.kafka.client.BlockingRequests;
import io.tidemark.connectors.kafka.client.BrokerLogin;
import io.tidemark.connectors.registry.SchemaRegistry;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.utils.Utils;

/** A sink that writes a Kafka topic. */
public final class KafkaSink implements SinkTarget {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_RECORD_BYTES = 16 << 20;
  private static final Pattern TIMESTAMP_REFUSAL = Pattern.compile("Timestamp .* is out of range");

  /** About what the compressor takes that each batch has until it is sent. */
  private static final int COMPRESSOR_BYTES = 256 << 10;

  final String topic;
  final String progressTopic;
  final String identitySuffix;
  final boolean sharesTopic;
  final boolean hasSnapshot;
  private final String brokers;
  private final BrokerLogin login;
  private final String compression;
  private final Supplier<RecordEncoder> encoders;
  private final Consumer<SliceWriter> onNewWriter;

  /** Throws a {@link SqlException} if an option is wrong. */
  public KafkaSink(Sink sink, Consumer<SliceWriter> onNewWriter) {
    this.onNewWriter = onNewWriter;
    identitySuffix = sink.identitySuffix();
    sharesTopic = sink.sharesTopic();
    hasSnapshot = sink.hasSnapshot();
    SourceOptions options = new SourceOptions(sink.options());
    for (String common : Sink.COMMON_OPTIONS) {
      var _ = options.optionalText(common);
    }
    var _ = options.choice(Sink.CONNECTOR, "kafka");
    brokers =
        KafkaSource.seeds(options).stream()
            .map(seed -> Utils.formatAddress(seed.host(), seed.port()))
            .collect(Collectors.joining(","));
    topic = KafkaSource.topic(options, "topic");
    progressTopic =
        options
            .optionalText(Sink.PROGRESS_TOPIC)
            .map(_ -> KafkaSource.topic(options, Sink.PROGRESS_TOPIC))
            .orElse(Sink.DEFAULT_PROGRESS_TOPIC);
    if (topic.equals(progressTopic)) {
      throw options.invalid("topic", "another one than progress_topic");
    }
    login = new BrokerLogin(options);
    compression = options.choice("compression", "none", "lz4", "zstd", "snappy", "gzip");
    encoders =
        switch (options.text("format")) {
          case "json" -> () -> new JsonEncoder(sink);
          case "avro" -> AvroEncoder.makers(sink, topic, new SchemaRegistry(options, false));
          default -> throw options.invalid("format", "json or avro");
        };
    options.refuseUnknown();
  }

  @Override
  public CompletableFuture<SequencedMap<String, String>> positions(List<String> slices) {
    return check(asked -> progressOf(slices, asked, false).positions());
  }

  @Override
  public CompletableFuture<TargetSurvey> survey() {
    return check(asked -> {
      TopicDescription target = asked.awaitTarget();
      ProgressTopic progress = new ProgressTopic(this, asked);
      progress.requireKeptForGood();
      String weakness = progress.whyWeakerThan(SinkBrokers.replicasOf(target)).orElse(null);
      // This comes first: a sink notes its opening before it writes any record.
      boolean hasRecords = asked.hasRecords(target);
      ProgressTopic.Contents found =
          (hasRecords || weakness != null) && progress.exists()
              ? progress.readAll(target.topicId().toString(), progress.claimedEnd())
              : new ProgressTopic.Contents();
      return new TargetSurvey(
          hasRecords, sinksOf(found.slices()), sinksOf(found.progress().keySet()), weakness);
    });
  }

  private static Set<String> sinksOf(Set<String> slices) {
    return slices.stream().map(SinkProgress.Identity::sinkOf).collect(Collectors.toSet());
  }

  @Override
  public CompletableFuture<Optional<String>> doubtAboutEnd(List<String> slices) {
    return check(asked ->
        new ForeignRecords(this, asked, slices).after(progressOf(slices, asked, !hasSnapshot)));
  }

  private ProgressTopic.Contents progressOf(
      List<String> slices, SinkBrokers asked, boolean fromBeginning)
      throws ExecutionException, InterruptedException {
    String topicId = asked.awaitTarget().topicId().toString();
    ProgressTopic progress = new ProgressTopic(this, asked);
    progress.requireKeptForGood();
    if (!progress.exists()) {
      return new ProgressTopic.Contents();
    }
    long end = progress.claimedEnd();
    return fromBeginning
        ? progress.requireSameTopic(slices, progress.readAll(topicId, end))
        : progress.readOwn(slices, topicId, end);
  }

  private interface Question<T> {
    T ask(SinkBrokers brokers) throws ExecutionException, InterruptedException;
  }

  private <T> CompletableFuture<T> check(Question<T> question) {
    return run(
        () -> {
          try (SinkBrokers asked = new SinkBrokers(this)) {
            return question.ask(asked);
          }
        },
        Thread.ofPlatform().name("sink-check").daemon()::start);
  }

  @Override
  public SliceWriter writer(String slice, long bufferBytes) {
    SliceWriter writer = new KafkaSliceWriter(this, slice, bufferBytes);
    onNewWriter.accept(writer);
    return writer;
  }

  /** Makes an encoder, which may have to ask the registry. */
  RecordEncoder newEncoder() {
    return encoders.get();
  }

  BlockingRequests newRequests() {
    return new BlockingRequests(login, 2L * MAX_RECORD_BYTES);
  }

  Map<String, Object> clientSettings() {
    Map<String, Object> settings = login.clientSettings();
    settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokers);
    settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis() / 2);
    settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis() / 2);
    settings.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
    settings.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, List.of());
    return settings;
  }

  Map<String, Object> producerSettings(String slice, long bytesPerPartition) {
    Map<String, Object> settings = clientSettings();
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, slice);
    settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, TIMEOUT.toMillis());
    settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis());
    settings.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, compression);
    settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MAX_RECORD_BYTES);
    settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, MAX_RECORD_BYTES);
    // A producer takes a whole batch for each partition that it writes, and keeps it for good.
    settings.put(ProducerConfig.BATCH_SIZE_CONFIG, Math.clamp(bytesPerPartition, 1, 128 << 10));
    // Each transaction ends with a flush, so only full batches need to leave earlier.
    settings.put(ProducerConfig.LINGER_MS_CONFIG, 100);
    // A broker turns a transaction away until it has written the markers of the one before.
    settings.put(ProducerConfig.RETRY_BACKOFF_MS_CONFIG, 10);
    return settings;
  }

  /** Returns for how many partitions a producer may fill batches at once. */
  long openBatches(long bufferBytes) {
    return compression.equals("none")
        ? Long.MAX_VALUE
        : Math.ceilDiv(bufferBytes, COMPRESSOR_BYTES);
  }

  /** Runs a blocking call, and sorts its failure. */
  <T> CompletableFuture<T> run(Callable<T> call, Executor thread) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.call();
          } catch (Exception e) {
            throw failureOf(e, topic);
          }
        },
        thread);
  }

  SinkFailure recreated() {
    return new SinkFailure(
        SinkFailure.Kind.LASTING,
        "topic %s was deleted and created again; drop the sink and create it again"
            .formatted(topic));
  }

  /** Sorts the failure of a call that was about one of the two topics. */
  SinkFailure failureOf(Exception thrown, String topic) {
    Throwable cause = thrown;
    while (cause.getCause() instanceof KafkaException inner) {
      cause = inner;
    }
    return switch (cause) {
      case RecordTooLargeException _, RecordBatchTooLargeException _ ->
          new SinkFailure(
              SinkFailure.Kind.LASTING,
              "a record is too large for topic %s; raise its max.message.bytes and resume the sink: %s"
                  .formatted(topic, cause.getMessage()));
      case KafkaException refusal when refusesTimestamp(refusal) ->
          new SinkFailure(
              SinkFailure.Kind.PASSING,
              "topic %s refuses a record's time; check the clocks of the workers and the brokers: %s"
                  .formatted(topic, cause.getMessage()));
      case InvalidRecordException _ ->
          new SinkFailure(
              SinkFailure.Kind.LASTING,
              "topic %s refuses a record: %s".formatted(topic, cause.getMessage()));
      case TimeoutException _ ->
          new SinkFailure(
              SinkFailure.Kind.PASSING,
              "the brokers at %s do not answer: %s".formatted(brokers, cause.getMessage()));
      // The second is how a producer refuses calls once one has failed.
      case KafkaException _, IllegalStateException _ ->
          new SinkFailure(
              SinkFailure.Kind.PASSING,
              "cannot use topic %s: %s".formatted(topic, cause.getMessage()));
      default -> SinkFailure.of(cause);
    };
  }

  /**
   * Each attempt stamps its records anew. If several of a batch are refused, the producer gives
   * them all one kind of exception, and only the broker's words tell the reason.
   */
  private static boolean refusesTimestamp(KafkaException refusal) {
    return refusal instanceof InvalidTimestampException
        || (refusal instanceof InvalidRecordException
            && TIMESTAMP_REFUSAL.matcher(String.valueOf(refusal.getMessage())).find());
  }
}
