package io.tidemark.connectors.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.TestTopic;
import io.tidemark.connectors.kafka.BrokerFront;
import io.tidemark.connectors.kafka.UnusualBrokersTest;
import io.tidemark.connectors.kafka.batch.ReceiveBuffers;
import io.tidemark.connectors.kafka.client.Connections.Connection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Connections that share a thread do not share their troubles. */
class ConnectionsTest {
  private static final int ALL_MEMORY = 1 << 20;

  private final ReceiveBuffers buffers = new ReceiveBuffers(ALL_MEMORY);
  private final Connections connections = connectionsWith(Map.of());
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<AutoCloseable> opened = new ArrayList<>(List.of(connections, server));

  ConnectionsTest() throws IOException {
    connections.poll(0);
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void anAnswerThatBreaksOffIsGivenUpWhileAnotherWaitsForItsMemory() throws IOException {
    byte[] beginning = ByteBuffer.allocate(100).putInt(ALL_MEMORY).array();
    Connection holding = answeredWith(beginning);
    pollUntil(this::isMemoryTaken);
    Connection waiting = answeredWith(beginning);

    pollUntil(holding::failed);

    assertThat(waiting.failed()).isFalse();
    pollUntil(this::isMemoryTaken);
  }

  @Test
  void anAnswerThatCannotBeParsedLeavesNoOtherRequestOpen() throws Exception {
    RealSurroundings surroundings = new RealSurroundings();
    LoopbackBroker broker = new LoopbackBroker(surroundings.clock(), _ -> new byte[0]);
    BrokerFront front = new BrokerFront(broker.address());
    opened.addAll(List.of(front, broker, surroundings));
    Node sound = UnusualBrokersTest.source(front, "").seeds().getFirst();
    List<Connection> others =
        Stream.generate(() -> connections.to(sound, () -> {})).limit(20).toList();

    // A poll takes its answers in no fixed order, and not all may have come by then.
    for (int round = 0; round < 5; round++) {
      pollUntil(() -> others.stream().filter(Connection::ready).count() == others.size());
      Semaphore answers = new Semaphore(0);
      AtomicInteger handled = new AtomicInteger();
      front.change = (_, _) -> answers.acquireUninterruptibly();
      others.forEach(other ->
          other.send(
              TopicQuestions.METADATA.request(List.of("t")), 0, _ -> handled.incrementAndGet()));
      pollUntil(() -> answers.getQueueLength() == others.size());
      front.change = (_, _) -> {};
      Connection garbled = answeredWith(new byte[] {0, 0, 0, 1, 0});
      answers.release(others.size());
      Thread.sleep(50);

      assertThatThrownBy(() -> pollUntil(() -> false)).isInstanceOf(RuntimeException.class);

      pollUntil(() -> handled.get() == others.size() && garbled.failed());
    }
  }

  @Test
  void aHandshakeThatIsNeverAnsweredIsGivenUp() {
    try (Connections encrypted = connectionsWith(Map.of("security_protocol", "ssl"))) {
      Connection connection = encrypted.to(serverNode(), () -> {});
      TestTopic.await(() -> {
        encrypted.poll(0);
        return connection.failed() || connection.ready();
      });
      assertThat(connection.lastingTrouble()).startsWith("cannot reach the broker");
    }
  }

  private Connections connectionsWith(Map<String, String> login) {
    return new Connections(
        buffers, new Addresses(Runnable::run), new BrokerLogin(new SourceOptions(login)));
  }

  private Node serverNode() {
    return new Node(0, server.getInetAddress().getHostAddress(), server.getLocalPort());
  }

  private Connection answeredWith(byte[] bytes) throws IOException {
    Connection connection = connections.to(serverNode(), () -> {});
    assertThat(connection.ready()).isFalse();
    Socket socket = server.accept();
    opened.add(socket);
    while (socket.getInputStream().available() == 0) {
      connections.poll(1);
    }
    socket.getOutputStream().write(bytes);
    return connection;
  }

  private boolean isMemoryTaken() {
    ByteBuffer all = buffers.tryLend(ALL_MEMORY);
    if (all != null) {
      buffers.takeBack(all);
    }
    return all == null;
  }

  private void pollUntil(BooleanSupplier condition) {
    TestTopic.await(() -> {
      connections.poll(0);
      return condition.getAsBoolean();
    });
  }
}
