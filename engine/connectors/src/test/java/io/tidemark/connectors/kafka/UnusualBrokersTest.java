package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.TestTopic;
import io.tidemark.plan.Relation;
import io.tidemark.plan.WantedColumns;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Answers that Redpanda or tiered storage give, and a plain Kafka broker does not. */
class UnusualBrokersTest implements SourceReader.Sink {
  private final RealSurroundings surroundings = new RealSurroundings();
  private final LoopbackBroker broker =
      new LoopbackBroker(surroundings.clock(), _ -> "{}".getBytes(UTF_8));
  private final BrokerFront front = new BrokerFront(broker.address());
  private final SourceReader reader =
      source("").reader(surroundings, new WantedColumns(new BitSet()));

  private volatile long handedOverAt = Long.MAX_VALUE;

  UnusualBrokersTest() throws IOException {
    broker.flow(600);
    reader.seek(awaitFound(source("")).identity(), 0, 0);
    readUntil(() -> reader.position(0) > 0);
  }

  @AfterEach
  void close() throws IOException {
    reader.close();
    front.close();
    broker.close();
    surroundings.close();
  }

  @Test
  void aNewLeaderMayGoOnWhereTheOldOneEnded() {
    long firstOfNewLeader = reader.position(0) + 100;
    changeFetches(data ->
        batchesOf(data)
            .forEach(batch ->
                batch.setPartitionLeaderEpoch(
                    batch.baseOffset() < handOver(batch.baseOffset(), firstOfNewLeader) ? 0 : 1)));

    readUntil(() -> reader.mark(0) == 1);
    assertThat(reader.failure()).isEmpty();
  }

  /** Returns where the first batch began that lay at or after an offset. */
  private long handOver(long batchOffset, long offset) {
    if (batchOffset >= offset && handedOverAt == Long.MAX_VALUE) {
      handedOverAt = batchOffset;
    }
    return handedOverAt;
  }

  @Test
  void aTailThatANewLeaderHasReplacedIsNoticedThoughTheBrokerDoesNotSaySo() {
    changeFetches(data -> batchesOf(data).forEach(batch -> batch.setPartitionLeaderEpoch(1)));

    readUntil(() -> reader.mark(0) == 1);
    assertThat(reader.failure().orElse("")).contains("truncated");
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
  void aLookUpByTimeMayTakeLongerThanOtherRequests() {
    front.change =
        (request, _) -> {
          if (request instanceof ListOffsetsRequestData asked
              && asked.topics().getFirst().partitions().getFirst().timestamp() >= 0) {
            new CompletableFuture<Boolean>().completeOnTimeout(true, 6, TimeUnit.SECONDS).join();
          }
        };

    assertThat(awaitFound(source(" start_at=2020-01-01")).chosen()).isNotNull();
  }

  private KafkaSource source(String options) {
    Relation.Source relation =
        Sources.source(
            List.of(new Column("n", SqlType.INTEGER)),
            "format=json topic=t brokers=" + front.address() + options);
    return KafkaSource.of(relation, new SourceOptions(relation.options()));
  }

  private SourceMonitor.Found awaitFound(KafkaSource source) {
    try (SourceMonitor monitor = source.monitor(surroundings)) {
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

  private static Iterable<MutableRecordBatch> batchesOf(FetchResponseData.PartitionData data) {
    return ((MemoryRecords) data.records()).batches();
  }

  private void readUntil(BooleanSupplier done) {
    TestTopic.await(() -> {
      var _ = reader.poll(1000, SourceReader.UNLIMITED, this);
      return reader.failure().isPresent() || done.getAsBoolean();
    });
  }

  @Override
  public void events(Batch events) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}
}
