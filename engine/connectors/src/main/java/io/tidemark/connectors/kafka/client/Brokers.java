package io.tidemark.connectors.kafka.client;

import io.tidemark.connectors.kafka.client.Connections.Connection;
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
public final class Brokers {
  private final Connections connections;
  private final Runnable onNews;
  private final Map<Integer, Connection> byId = new HashMap<>();

  Brokers(Connections connections, Runnable onNews) {
    this.connections = connections;
    this.onNews = onNews;
  }

  public boolean ready(Node broker) {
    Connection known = byId.get(broker.id());
    if (known != null && !known.leadsTo(broker) && !known.isInFlight()) {
      byId.remove(broker.id());
      known.close();
    }
    return to(broker).ready();
  }

  public boolean failed(Node broker) {
    return to(broker).failed();
  }

  public String trouble(Node broker) {
    return to(broker).trouble();
  }

  public @Nullable String lastingTrouble(Node broker) {
    return to(broker).lastingTrouble();
  }

  public void send(
      Node broker, AbstractRequest.Builder<?> request, RequestCompletionHandler handler) {
    send(broker, request, 0, handler);
  }

  public void send(
      Node broker,
      AbstractRequest.Builder<?> request,
      int waitMillis,
      RequestCompletionHandler handler) {
    to(broker).send(request, waitMillis, handler);
  }

  public void doubt(Node broker) {
    to(broker).doubt();
  }

  public void hangUp(Node broker) {
    to(broker).hangUp();
  }

  /** Ends all connections. Later requests get new ones. */
  public void closeAll() {
    byId.values().forEach(Connection::close);
    byId.clear();
  }

  private Connection to(Node broker) {
    return byId.computeIfAbsent(broker.id(), _ -> connections.to(broker, onNews));
  }
}
