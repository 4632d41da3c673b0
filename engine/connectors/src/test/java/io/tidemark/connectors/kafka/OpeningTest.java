package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sun.management.ThreadMXBean;
import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.kafka.batch.ReceiveBuffers;
import io.tidemark.connectors.kafka.client.Addresses;
import io.tidemark.connectors.kafka.client.Connections;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.connectors.registry.UnfilledNotes;
import io.tidemark.plan.source.WantedColumns;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Kafka's client is made by the link's own thread, which shows in what the caller allocates. */
class OpeningTest {
  private static final long FEW_BYTES = 16 << 10;

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final RealSurroundings surroundings = new RealSurroundings();
  private final LoopbackBroker broker =
      new LoopbackBroker(surroundings.clock(), _ -> "{}".getBytes(UTF_8));
  private final BrokerFront front = new BrokerFront(broker.address());
  private final KafkaSource source = UnusualBrokersTest.source(front, "");

  OpeningTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    front.close();
    broker.close();
    surroundings.close();
  }

  @Test
  void aMonitorCostsItsCallerLittle() {
    assertThat(allocatedBy(() -> source.monitor(surroundings).close())).isLessThan(FEW_BYTES);
  }

  @Test
  void aReaderCostsItsCallerLittle() {
    WantedColumns none = new WantedColumns(new BitSet());
    assertThat(allocatedBy(() -> source.reader(surroundings, none).close())).isLessThan(FEW_BYTES);
  }

  @Test
  void aDecoderIsMadeAheadOfTheFirstPoll() {
    WantedColumns none = new WantedColumns(new BitSet());
    Runnable opening = () -> source.reader(surroundings, none).close();
    long decoderBytes =
        allocatedBy(() -> {
          var _ =
              source
                  .format()
                  .decoders(none, new UnfilledNotes(Set.of()), surroundings.clock())
                  .get();
        });
    opening.run();
    long before = allocatedByStarter();

    opening.run();

    assertThat(allocatedByStarter() - before).isGreaterThan(decoderBytes / 2);
  }

  @Test
  void aWakeUpBeforeTheFirstPollEndsIt() {
    try (Connections connections =
        new Connections(
            new ReceiveBuffers(1 << 20), new Addresses(Runnable::run), source.login())) {
      connections.wakeUp();
      assertTimeoutPreemptively(
          Duration.ofMinutes(1), () -> connections.poll(Duration.ofHours(1).toNanos()));
    }
  }

  private long allocatedByStarter() {
    return CompletableFuture.supplyAsync(
            threads::getCurrentThreadAllocatedBytes, surroundings.starterLoop())
        .join();
  }

  private long allocatedBy(Runnable work) {
    // The first time loads classes.
    work.run();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
