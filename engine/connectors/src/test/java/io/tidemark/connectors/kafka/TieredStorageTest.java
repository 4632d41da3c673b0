package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.TestTopic;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka 3.6 and 3.7 answer with no records if tiered storage takes longer than a fetch waits. */
class TieredStorageTest implements SourceReader.Sink {
  private static final int ENOUGH_TRIES = 50;

  private final RealSurroundings surroundings = new RealSurroundings();
  private final LoopbackBroker broker =
      new LoopbackBroker(surroundings.clock(), _ -> "{}".getBytes(UTF_8));
  private final BrokerFront front = new BrokerFront(broker.address());
  private final KafkaSource source = UnusualBrokersTest.source(front, "");
  private final TopicReader reader = source.reader(surroundings, new WantedColumns(new BitSet()));
  private final AtomicInteger cancelled = new AtomicInteger();
  private final String identity;
  private volatile int storeMillis;
  private volatile long logEnd = Long.MAX_VALUE;

  TieredStorageTest() throws IOException {
    broker.flow(600);
    try (SourceMonitor monitor = source.monitor(surroundings)) {
      TestTopic.await(
          () -> monitor.latest() instanceof SourceMonitor.Found found && found.ends()[0] > 10);
      identity = ((SourceMonitor.Found) monitor.latest()).identity();
    }
    front.change =
        (request, answer) -> {
          if (request instanceof FetchRequestData asked
              && answer instanceof FetchResponseData fetched) {
            for (var data : fetched.responses().getFirst().partitions()) {
              data.setLastStableOffset(Math.min(logEnd, data.lastStableOffset()));
              if (asked.maxWaitMs() < storeMillis) {
                data.setRecords(MemoryRecords.EMPTY);
                cancelled.incrementAndGet();
              }
            }
          }
        };
  }

  @AfterEach
  void close() throws IOException {
    reader.close();
    front.close();
    broker.close();
    surroundings.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 3000})
  void aReaderWaitsAsLongAsTheStoreTakes(int millis) {
    storeMillis = millis;
    reader.seek(identity, 0, 0);

    readUntil(() -> reader.position(0) > 0 || cancelled.get() > ENOUGH_TRIES);

    assertThat(reader.position(0)).isPositive();
  }

  @Test
  void aLastRecordThatTheStoreIsSlowToGiveHasNotBeenLost() {
    storeMillis = 40;
    logEnd = 5;
    reader.seek(identity, 0, 5);
    reader.expect(0, Marks.withTruncation(Marks.exact(0), true));

    readUntil(() -> reader.position(0) > 5 || reader.eventsLeft() == 0);

    assertThat(reader.failure()).isEmpty();
    assertThat(cancelled).hasPositiveValue();
  }

  @Test
  void aPartitionThatYieldsNoneOfItsRecordsSaysSoUntilItDoes() {
    storeMillis = Integer.MAX_VALUE;
    reader.seek(identity, 0, 0);

    readUntil(() -> reader.obstacle().isPresent());
    assertThat(reader.obstacle().orElseThrow()).contains("partition 0", "from offset 0");

    storeMillis = 0;
    readUntil(() -> reader.position(0) > 0);
    assertThat(reader.obstacle()).isEmpty();
  }

  @Test
  void theStartAtATimeIsFound() {
    storeMillis = 3000;
    front.change =
        front.change.andThen((request, answer) -> {
          if (request instanceof ListOffsetsRequestData asked
              && answer instanceof ListOffsetsResponseData found
              && asked.topics().getFirst().partitions().getFirst().timestamp() >= 0) {
            found.topics().getFirst().partitions().forEach(each -> each.setOffset(0));
          }
        });
    try (SourceMonitor monitor =
        UnusualBrokersTest.source(front, " start_at=2020-01-01").monitor(surroundings)) {
      TestTopic.await(
          () -> monitor.latest() instanceof SourceMonitor.Found || cancelled.get() > ENOUGH_TRIES);

      assertThat(monitor.latest())
          .isInstanceOfSatisfying(
              SourceMonitor.Found.class,
              found -> assertThat(requireNonNull(found.chosen()).offsets()).containsOnly(0));
    }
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
