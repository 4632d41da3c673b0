package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.TestTopic;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Topics on the same brokers share threads and requests, but not their troubles. */
class ManyTopicsTest implements SourceReader.Sink {
  private static final int TOPICS = 40;

  private final RealSurroundings surroundings = new RealSurroundings();
  private final LoopbackBroker broker =
      new LoopbackBroker(surroundings.clock(), _ -> "{}".getBytes(StandardCharsets.UTF_8));
  private final BrokerFront front = new BrokerFront(broker.address());
  private final List<AutoCloseable> opened = new ArrayList<>(List.of(surroundings, broker, front));

  ManyTopicsTest() throws IOException {}

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  @Test
  void oneRequestAsksForTheOffsetsOfAllTopicsAndNamesEachOnce() {
    AtomicInteger mostTopics = new AtomicInteger();
    front.change =
        (request, _) -> {
          if (request instanceof ListOffsetsRequestData offsets) {
            mostTopics.accumulateAndGet(offsets.topics().size(), Math::max);
          }
        };
    List<SourceMonitor> monitors =
        IntStream.range(0, 2 * TOPICS).mapToObj(i -> monitor(i % TOPICS)).toList();

    TestTopic.await(() ->
        mostTopics.get() >= TOPICS
            && monitors.stream()
                .allMatch(monitor -> monitor.latest() instanceof SourceMonitor.Found));

    assertThat(mostTopics).hasValue(TOPICS);
    assertThat(monitors.stream().map(monitor -> monitor.sighting().identity()).distinct())
        .hasSize(TOPICS);
  }

  @Test
  void theRequestsOfARoundDoNotWaitForEachOther() {
    front.readAhead();
    List<SourceMonitor> monitors = IntStream.range(0, TOPICS).mapToObj(this::monitor).toList();

    TestTopic.await(() ->
        monitors.stream().allMatch(monitor -> monitor.latest() instanceof SourceMonitor.Found));
  }

  @Test
  void aTopicThatIsRefusedLeavesTheOthersFound() {
    front.change =
        (_, answer) -> {
          if (answer instanceof ListOffsetsResponseData offsets) {
            offsets.topics().stream()
                .filter(topic -> topic.name().equals("t0"))
                .forEach(topic ->
                    topic
                        .partitions()
                        .getFirst()
                        .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
          }
        };
    SourceMonitor refused = monitor(0);
    SourceMonitor other = monitor(1);

    TestTopic.await(() ->
        other.latest() instanceof SourceMonitor.Found
            && refused.latest() instanceof SourceMonitor.Unreachable(String reason, _)
            && reason.contains("authorization"));
  }

  @Test
  void readersGoOnWhenOthersOfTheirThreadsClose() {
    broker.flow(600);
    int count = 3 * Runtime.getRuntime().availableProcessors();
    SourceMonitor monitor = monitor(0);
    TestTopic.await(() -> monitor.sighting() != null);
    List<SourceReader> readers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      readers.add(source(0).reader(surroundings, new WantedColumns(new BitSet())));
      readers.getLast().seek(monitor.sighting().identity(), 0, 0);
    }
    opened.addAll(readers);
    Set<Thread> fetching = ConcurrentHashMap.newKeySet();
    readers.forEach(reader ->
        assertThat(reader.onArrival(() -> fetching.add(Thread.currentThread()))).isTrue());

    for (SourceReader reader : readers) {
      TestTopic.await(() -> reader.poll(1, this) > 0);
      reader.close();
    }

    assertThat(fetching).hasSizeLessThanOrEqualTo(count / 3);
  }

  private SourceMonitor monitor(int topic) {
    SourceMonitor monitor = source(topic).monitor(surroundings);
    opened.add(monitor);
    return monitor;
  }

  private KafkaSource source(int topic) {
    KafkaSource any = UnusualBrokersTest.source(front, "");
    return new KafkaSource(
        new RelationId(Catalog.FIRST_USER_ID),
        any.seeds(),
        "t" + topic,
        any.login(),
        any.format(),
        any.startAt(),
        any.gaps(),
        any.mirrors(),
        null);
  }

  @Override
  public void events(Batch events) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    throw new AssertionError(reason);
  }
}
