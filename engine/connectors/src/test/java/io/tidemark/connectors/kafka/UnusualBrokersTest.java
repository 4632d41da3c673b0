package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.TestTopic;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers that Redpanda or tiered storage give, and a plain Kafka broker does not. */
public class UnusualBrokersTest implements SourceReader.Sink {
  private final RealSurroundings surroundings = new RealSurroundings();
  private final LoopbackBroker broker =
      new LoopbackBroker(surroundings.clock(), _ -> "{}".getBytes(UTF_8));
  private final BrokerFront front = new BrokerFront(broker.address());
  private final TopicReader reader =
      source(front, "").reader(surroundings, new WantedColumns(new BitSet()));

  UnusualBrokersTest() throws IOException {
    broker.flow(600);
    reader.seek(awaitFound(source(front, "")).identity(), 0, 0);
    readUntil(() -> reader.position(0) > 0);
  }

  @AfterEach
  void close() throws IOException {
    reader.close();
    front.close();
    broker.close();
    surroundings.close();
  }

  @ParameterizedTest
  @CsvSource({
    "redpanda.1f0c, redpanda.remote.write, stop",
    "MkU3OEVBNTcwNTJENDM2Qk, retention.ms, stop",
    "redpanda.1f0c, redpanda.remote.write, skip"
  })
  void aMissingOffsetStopsAReaderOfAnyBrokerUnlessItsOptionSkipsIt(
      String clusterId, String setting, String option) {
    var other = new DescribeConfigsResourceResult().setName(setting);
    String identity = awaitFound(source(front, "")).identity();
    var policy = new DescribeConfigsResourceResult().setName("cleanup.policy").setValue("delete");
    front.change =
        (_, answer) -> {
          switch (answer) {
            case MetadataResponseData metadata -> metadata.setClusterId(clusterId);
            case DescribeConfigsResponseData settings ->
                settings
                    .results()
                    .add(new DescribeConfigsResult().setConfigs(List.of(policy, other)));
            case FetchResponseData fetched ->
                fetched
                    .responses()
                    .getFirst()
                    .partitions()
                    .getFirst()
                    .setRecords(fencedTransaction());
            default -> {}
          }
        };

    try (TopicReader fresh =
        source(front, " missing_offsets=" + option)
            .reader(surroundings, new WantedColumns(new BitSet()))) {
      fresh.needs(NeededRecords.events(true, 0, List.of()));
      fresh.seek(identity, 0, 0);
      TestTopic.await(() -> fresh.poll(1, this) > 0 || fresh.failure().isPresent());
      assertThat(fresh.failure().orElse(""))
          .matches(option.equals("stop") ? ".*missing_offsets = 'skip'.*" : "");
    }
  }

  private static MemoryRecords fencedTransaction() {
    var event = new SimpleRecord("{}".getBytes(UTF_8));
    var commit = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
    return MemoryRecords.readableRecords(
        ByteBuffer.allocate(1000)
            .put(
                MemoryRecords.withTransactionalRecords(
                        1, Compression.NONE, 7, (short) 0, 0, 0, event)
                    .buffer())
            .put(MemoryRecords.withEndTransactionMarker(2, 0, 0, 7, (short) 0, commit).buffer())
            .flip());
  }

  @Test
  void anOffsetThatTheLogHasIsFetchedAgainThoughItWasCalledOutOfRange() {
    changeFetches(data -> data.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code()));
    readUntil(() -> reader.obstacle().orElse("").contains("although the log has it"));
    long position = reader.position(0);

    changeFetches(_ -> {});
    readUntil(() -> reader.position(0) > position);
    assertThat(reader.failure()).isEmpty();
  }

  @Test
  void fetchesShrinkUnderAQuota() {
    List<Integer> askedBytes = new CopyOnWriteArrayList<>();
    front.change =
        (request, answer) -> {
          if (request instanceof FetchRequestData asked
              && answer instanceof FetchResponseData fetched) {
            askedBytes.add(asked.maxBytes());
            fetched.setThrottleTimeMs(4000).responses().clear();
          }
        };

    readUntil(() -> askedBytes.contains(FetchSize.LEAST_BYTES));
    assertThat(askedBytes).startsWith(512 << 10, 256 << 10, 128 << 10, FetchSize.LEAST_BYTES);
    assertThat(reader.failure()).isEmpty();
  }

  @Test
  void aLookUpByTimeMayTakeLongerThanOtherRequests() {
    front.change =
        (request, _) -> {
          if (request instanceof ListOffsetsRequestData asked
              && asked.topics().getFirst().partitions().getFirst().timestamp() >= 0) {
            new CompletableFuture<Boolean>().completeOnTimeout(true, 6, TimeUnit.SECONDS).join();
          }
        };

    assertThat(awaitFound(source(front, " start_at=2020-01-01")).chosen()).isNotNull();
  }

  public static KafkaSource source(BrokerFront front, String options) {
    Relation.Source relation =
        Sources.source(
            List.of(new Column("n", SqlType.INTEGER)),
            "format=json topic=t brokers=" + front.address() + options);
    return KafkaSource.of(relation, new SourceOptions(relation.options()));
  }

  private SourceMonitor.Found awaitFound(KafkaSource source) {
    try (TopicMonitor monitor = source.monitor(surroundings)) {
      TestTopic.await(() -> monitor.latest() instanceof SourceMonitor.Found);
      return (SourceMonitor.Found) monitor.latest();
    }
  }

  private void changeFetches(Consumer<FetchResponseData.PartitionData> change) {
    front.change =
        (_, answer) -> {
          if (answer instanceof FetchResponseData fetched) {
            fetched.responses().forEach(topic -> topic.partitions().forEach(change));
          }
        };
  }

  private void readUntil(BooleanSupplier done) {
    TestTopic.await(() -> {
      var _ = reader.poll(1000, this);
      return reader.failure().isPresent() || done.getAsBoolean();
    });
  }

  @Override
  public void events(Batch events) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}
}
