package io.tidemark.connectors.kafka.client;

import io.tidemark.connectors.kafka.client.Connections.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks brokers about many topics at once. Questions wait for one connection to their broker, and
 * all of a kind then go in one request. Those of one link are sent in their order. The requests for
 * all that have waited follow each other at once, so that a far broker costs one round trip. It
 * belongs to a {@link LinkThread}.
 */
public final class SharedQuestions {
  private static final Logger LOG = LoggerFactory.getLogger(SharedQuestions.class);

  /**
   * A kind of request. Questions of equal kinds can share one.
   *
   * @param <Q> what it says of one topic
   * @param <A> what its answer says of one
   */
  public interface Kind<Q, A> {
    AbstractRequest.Builder<?> request(List<Q> topics);

    /** Returns the answers by topic, which are null if the broker has given none. */
    Function<String, @Nullable A> answers(ClientResponse response);
  }

  private record Question<Q, A>(
      Kind<Q, A> kind, TopicLink link, Q part, Consumer<@Nullable A> handler) {}

  /** The way to one address. */
  private static final class Line {
    final Connection connection;
    final List<Question<?, ?>> waiting = new ArrayList<>();

    /** How many of the first of those need not wait for the answers that are under way. */
    int admitted;

    /** Whether those that wait have seen an attempt to connect begin. */
    boolean hasTried;

    Line(Connection connection) {
      this.connection = connection;
    }
  }

  private record Address(String host, int port) {}

  private final Connections connections;
  private final Map<Address, Line> lines = new HashMap<>();

  SharedQuestions(Connections connections) {
    this.connections = connections;
  }

  /** Queues a question. Its handler always runs, with null if the broker gives no answer. */
  <Q, A> void ask(
      Node broker, Kind<Q, A> kind, TopicLink link, Q part, Consumer<@Nullable A> handler) {
    lineTo(broker).waiting.add(new Question<>(kind, link, part, handler));
  }

  Connection connectionTo(Node broker) {
    return lineTo(broker).connection;
  }

  /** Sends what can be sent, and returns whether any question waits for a connection. */
  boolean send() {
    boolean waits = false;
    for (Line line : List.copyOf(lines.values())) {
      if (line.admitted > 0 && line.connection.takesMore()) {
        sendAll(line, line.waiting.getFirst().kind);
      }
      if (line.waiting.isEmpty() || line.connection.isInFlight()) {
        continue;
      }
      line.admitted = line.waiting.size();
      // Asking for readiness starts the next attempt to connect, and would hide a failure.
      if (!(line.hasTried && line.connection.failed()) && line.connection.ready()) {
        sendAll(line, line.waiting.getFirst().kind);
      } else if (line.connection.failed()) {
        List<Question<?, ?>> failed = List.copyOf(line.waiting);
        line.waiting.clear();
        line.admitted = 0;
        failed.forEach(question -> answer(question, null));
      } else {
        waits = true;
      }
      line.hasTried = !line.waiting.isEmpty();
    }
    return waits;
  }

  @SuppressWarnings("unchecked") // Equal kinds have the same types.
  private static <Q, A> void sendAll(Line line, Kind<Q, A> kind) {
    Map<String, Q> parts = new LinkedHashMap<>();
    Set<TopicLink> passedOver = new HashSet<>();
    List<Question<Q, A>> sent = new ArrayList<>();
    List<Question<?, ?>> admitted = line.waiting.subList(0, line.admitted);
    for (var each = admitted.iterator(); each.hasNext(); ) {
      Question<?, ?> question = each.next();
      // A broker refuses a request that names a partition twice.
      if (question.kind.equals(kind)
          && !passedOver.contains(question.link)
          && parts
              .computeIfAbsent(question.link.topic(), _ -> (Q) question.part)
              .equals(question.part)) {
        sent.add((Question<Q, A>) question);
        each.remove();
      } else {
        passedOver.add(question.link);
      }
    }
    line.admitted = admitted.size();
    line.connection.send(
        kind.request(List.copyOf(parts.values())),
        0,
        response -> {
          Function<String, @Nullable A> answers = kind.answers(response);
          sent.forEach(question -> answer(question, answers.apply(question.link.topic())));
        });
  }

  private static <A> void answer(Question<?, A> question, @Nullable A answer) {
    try {
      question.handler.accept(answer);
    } catch (RuntimeException e) {
      LOG.error("Cannot take a broker's answer about topic {}", question.link.topic(), e);
    }
  }

  private Line lineTo(Node broker) {
    return lines.computeIfAbsent(
        new Address(broker.host(), broker.port()), _ -> new Line(connections.to(broker, () -> {})));
  }
}
