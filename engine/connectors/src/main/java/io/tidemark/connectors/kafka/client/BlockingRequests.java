package io.tidemark.connectors.kafka.client;

import io.tidemark.connectors.kafka.batch.ReceiveBuffers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.requests.AbstractRequest;

/** Sends requests for which Kafka's clients have no call, one at a time and on one thread. */
public final class BlockingRequests implements AutoCloseable {
  private static final long POLL_NANOS = Duration.ofMillis(20).toNanos();

  private final ReceiveBuffers buffers;
  private final Connections connections;
  private final Map<Node, Connections.Connection> byBroker = new HashMap<>();

  public BlockingRequests(BrokerLogin login, long largestAnswerBytes) {
    buffers = new ReceiveBuffers(largestAnswerBytes);
    connections = new Connections(buffers, new Addresses(Runnable::run), login);
  }

  /**
   * Waits for a broker's answer.
   *
   * @param reader may not keep the answer's bytes
   */
  public <A, T> T ask(
      Node broker, AbstractRequest.Builder<?> request, Class<A> kind, Function<A, T> reader)
      throws ExecutionException, InterruptedException {
    Connections.Connection connection =
        byBroker.computeIfAbsent(broker, _ -> connections.to(broker, () -> {}));
    while (!connection.ready()) {
      connections.poll(POLL_NANOS);
      if (connection.failed()) {
        throw new DisconnectException(connection.trouble());
      }
    }
    CompletableFuture<ClientResponse> answer = new CompletableFuture<>();
    CompletableFuture<T> result =
        answer.thenApply(response -> {
          if (!response.hasResponse()) {
            throw new DisconnectException(connection.trouble());
          }
          return reader.apply(kind.cast(response.responseBody()));
        });
    connection.send(request, 0, answer::complete);
    while (!result.isDone()) {
      connections.poll(POLL_NANOS);
    }
    return result.get();
  }

  @Override
  public void close() {
    connections.close();
    buffers.freeSpares();
  }
}
