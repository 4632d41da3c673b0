package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.TestTopic;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.ReceiveBuffers;
import io.tidemark.connectors.kafka.client.Addresses;
import io.tidemark.connectors.kafka.client.Connections;
import io.tidemark.connectors.kafka.client.LinkThreads;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.records.SourceFormat;
import io.tidemark.connectors.registry.UnfilledNotes;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.DecodingNotes;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.SqlType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Readers and their connections, on a stand-in for a broker that always has events. */
class FetchingTest implements SourceReader.Sink {
  private final RealSurroundings surroundings = new RealSurroundings();
  private final LoopbackBroker broker;
  private final Relation.Source relation;
  private final KafkaSource source;
  private final AtomicInteger decoders = new AtomicInteger();

  FetchingTest() throws IOException {
    broker = new LoopbackBroker(surroundings.clock(), _ -> "{\"n\": 1}".getBytes(UTF_8));
    broker.flow(6000);
    relation =
        Sources.source(
            List.of(new Column("n", SqlType.INTEGER)),
            "format=json topic=t brokers=" + broker.address());
    source = KafkaSource.of(relation, new SourceOptions(relation.options()));
  }

  @AfterEach
  void close() throws IOException {
    broker.close();
    surroundings.close();
  }

  @Test
  void aReaderThatIsHeldBackGivesItsMemoryToOneThatFindsNone() {
    FetchBudget forOneBatch = new FetchBudget(new MemoryPool(4));
    try (SourceReader held = reader(forOneBatch);
        SourceReader due = reader(forOneBatch)) {
      held.limit(0, 0);
      TestTopic.await(() -> held.poll(1, this) == 0 && held.eventsLeft() > 0);

      TestTopic.await(() -> due.poll(1, this) > 0);

      assertThat(held.position(0)).isZero();
    }
  }

  @Test
  void aDecoderThatHasGrownToALargeEventIsNotKept() throws IOException {
    byte[] large = ("{\"n\": 1" + " ".repeat(200_000) + "}").getBytes(UTF_8);
    try (LoopbackBroker other = new LoopbackBroker(surroundings.clock(), _ -> large)) {
      other.flow(60);
      KafkaSource wide =
          KafkaSource.of(
              relation,
              new SourceOptions(
                  Map.of("format", "json", "topic", "t", "brokers", other.address())));
      try (SourceReader reader = reader(wide, new FetchBudget(new MemoryPool(2L << 30)))) {
        TestTopic.await(() -> reader.poll(1, this) > 0);
        TestTopic.await(() -> reader.poll(1, this) > 0);
      }
    }
    assertThat(decoders).hasValue(2);
  }

  @Test
  void aBrokerThatKeepsRefusingIsConnectedToAnew() {
    try (Connections connections =
        new Connections(
            new ReceiveBuffers(1 << 20), new Addresses(Runnable::run), source.login())) {
      Connections.Connection seed = connections.to(source.seeds().getFirst(), () -> {});
      BooleanSupplier connects =
          () -> {
            connections.poll(0);
            return seed.ready();
          };
      TestTopic.await(connects);
      seed.doubt();
      assertThat(connects.getAsBoolean()).isTrue();
      TestTopic.await(() -> {
        seed.doubt();
        return !connects.getAsBoolean();
      });
      TestTopic.await(connects);
    }
  }

  private SourceReader reader(FetchBudget budget) {
    return reader(source, budget);
  }

  private SourceReader reader(KafkaSource source, FetchBudget budget) {
    WantedColumns wanted = new WantedColumns(Sources.allColumns(relation));
    SourceReader reader =
        new KafkaReader(
            source.relation(),
            new TopicLink(source.address(), LinkThreads.Job.FETCH, surroundings),
            () -> {
              decoders.incrementAndGet();
              return source
                  .format()
                  .decoders(wanted, new UnfilledNotes(Set.of()), surroundings.clock())
                  .get();
            },
            source.format().errors,
            new SourceFormat.Widths(rows -> rows, () -> false, () -> DecodingNotes.NONE, List::of),
            budget,
            source.gaps(),
            null,
            surroundings);
    try (SourceMonitor monitor = source.monitor(surroundings)) {
      TestTopic.await(() -> monitor.latest() instanceof SourceMonitor.Found);
      reader.seek(((SourceMonitor.Found) monitor.latest()).identity(), 0, 0);
    }
    return reader;
  }

  @Override
  public void events(Batch events) {}

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    throw new AssertionError(reason);
  }
}
