package io.tidemark.connectors.kafka;

import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.Logger;
import org.slf4j.helpers.NOPLogger;

/** Connections to brokers, driven by one thread that they never block. */
final class Brokers implements AutoCloseable {
  private static final String CLIENT_ID = "tidemark";
  private static final int MAX_RESPONSE_BYTES = 128 << 20;
  private static final int REQUESTS_PER_BROKER = 1;
  private static final long FIRST_RECONNECT_MILLIS = 50;
  private static final long LAST_RECONNECT_MILLIS = 1000;
  private static final int TIMEOUT_MILLIS = 5000;

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;

  Brokers(Addresses addresses, BrokerLogin login) {
    // Every reader would log each failed connection. The monitor reports an outage once instead.
    LogContext silent =
        new LogContext() {
          @Override
          public Logger logger(Class<?> owner) {
            return NOPLogger.NOP_LOGGER;
          }
        };
    Selector selector =
        new Selector(
            MAX_RESPONSE_BYTES,
            Selector.NO_IDLE_TIMEOUT_MS,
            metrics,
            Time.SYSTEM,
            CLIENT_ID,
            Map.of(),
            /* metricsPerConnection= */ false,
            login.channels(silent),
            silent);
    client =
        new NetworkClient(
            new ManualMetadataUpdater(),
            /* metadata= */ null,
            selector,
            CLIENT_ID,
            REQUESTS_PER_BROKER,
            FIRST_RECONNECT_MILLIS,
            LAST_RECONNECT_MILLIS,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            TIMEOUT_MILLIS,
            TIMEOUT_MILLIS,
            TIMEOUT_MILLIS,
            Time.SYSTEM,
            /* discoverBrokerVersions= */ true,
            new ApiVersions(),
            /* throttleTimeSensor= */ null,
            silent,
            addresses,
            /* clientTelemetrySender= */ null,
            Long.MAX_VALUE,
            MetadataRecoveryStrategy.NONE,
            BootstrapConfiguration.DISABLED,
            false);
  }

  /** Returns whether the broker can take a request now, and starts to connect if need be. */
  boolean ready(Node broker) {
    return client.ready(broker, Time.SYSTEM.milliseconds());
  }

  /** Returns whether the last attempt to connect failed and no new one has begun. */
  boolean failed(Node broker) {
    return client.connectionFailed(broker);
  }

  /** Says why the broker cannot be asked. */
  String trouble(Node broker) {
    String address = broker.host() + ":" + broker.port();
    AuthenticationException refusal = client.authenticationException(broker);
    return refusal == null
        ? "cannot reach the broker at " + address
        : "cannot log in to the broker at " + address + ": " + refusal.getMessage();
  }

  /** Sends to a broker that is {@link #ready}. A later {@link #poll} always calls the handler. */
  void send(Node broker, AbstractRequest.Builder<?> request, RequestCompletionHandler handler) {
    long nowMillis = Time.SYSTEM.milliseconds();
    client.send(
        client.newClientRequest(
            broker.idString(), request, nowMillis, true, TIMEOUT_MILLIS, handler),
        nowMillis);
  }

  /** Moves whatever bytes the sockets can take or give, and runs the handlers of responses. */
  void poll() {
    client.poll(0, Time.SYSTEM.milliseconds());
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
