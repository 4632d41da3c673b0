package io.tidemark.connectors.kafka;

import io.tidemark.connectors.kafka.Connections.Connection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractRequest;
import org.jspecify.annotations.Nullable;

/**
 * One topic's own connections to its brokers, for requests that a broker may hold or answer at
 * length. The methods are those of a {@link Connection}.
 */
final class Brokers {
  private final Connections connections;
  private final Runnable onNews;
  private final Map<Integer, Connection> byId = new HashMap<>();

  Brokers(Connections connections, Runnable onNews) {
    this.connections = connections;
    this.onNews = onNews;
  }

  boolean ready(Node broker) {
    Connection known = byId.get(broker.id());
    if (known != null && !known.leadsTo(broker) && !known.isInFlight()) {
      byId.remove(broker.id());
      known.close();
    }
    return to(broker).ready();
  }

  boolean failed(Node broker) {
    return to(broker).failed();
  }

  String trouble(Node broker) {
    return to(broker).trouble();
  }

  @Nullable String lastingTrouble(Node broker) {
    return to(broker).lastingTrouble();
  }

  void send(Node broker, AbstractRequest.Builder<?> request, RequestCompletionHandler handler) {
    send(broker, request, 0, handler);
  }

  void send(
      Node broker,
      AbstractRequest.Builder<?> request,
      int waitMillis,
      RequestCompletionHandler handler) {
    to(broker).send(request, waitMillis, handler);
  }

  void doubt(Node broker) {
    to(broker).doubt();
  }

  void hangUp(Node broker) {
    to(broker).hangUp();
  }

  /** Ends all connections. Later requests get new ones. */
  void closeAll() {
    byId.values().forEach(Connection::close);
    byId.clear();
  }

  private Connection to(Node broker) {
    return byId.computeIfAbsent(broker.id(), _ -> connections.to(broker, onNews));
  }
}
