package io.tidemark.connectors.kafka.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.kafka.batch.ReceiveBuffers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Connections to brokers, driven by one thread. Its first {@link #poll} makes Kafka's client, which
 * takes too long for a thread that opens hundreds of sources and also runs Raft or a lane.
 */
public final class Connections implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);
  private static final String CLIENT_ID = "tidemark";
  private static final int REQUESTS_PER_CONNECTION = 16;
  private static final long FIRST_RECONNECT_MILLIS = 50;
  private static final long LAST_RECONNECT_MILLIS = 1000;

  /** A connection that brings no byte for this long is given up. A slow answer may take longer. */
  private static final int TIMEOUT_MILLIS = 5000;

  /** A broker that has been silent for this long is in trouble. */
  private static final int SILENCE_MILLIS = 1000;

  private static final int DOUBT_MILLIS = 2000;

  private static final long MEMORY_PAUSE_NANOS = 1_000_000;

  /**
   * A broker sends each partition's part of an answer by itself, and waking for one costs more than
   * reading it. So after a poll that brought only a little of an answer, the rest gathers this
   * long.
   */
  private static final long GATHERING_NANOS = 1_000_000;

  /** Half of what the smallest socket holds, so that the pause never limits a backlog's rate. */
  private static final int LITTLE_BYTES = 32 << 10;

  private record Network(Metrics metrics, Selector selector, NetworkClient client) {}

  private final Addresses addresses;
  private final BrokerLogin login;
  private final ReceiveBuffers buffers;

  /** Those that are being made, or have a request under way. */
  private final Set<Connection> awaited = new LinkedHashSet<>();

  private volatile @Nullable Network network;
  private boolean failedToOpen;
  private boolean lacksMemory;
  private boolean isTrickling;
  private int nextId;

  /** The size of an answer that this poll has refused, or 0. */
  private int refusedBytes;

  public Connections(ReceiveBuffers buffers, Addresses addresses, BrokerLogin login) {
    this.buffers = buffers;
    this.addresses = addresses;
    this.login = login;
  }

  /** While this fails, as it does without file descriptors, every broker has failed. */
  private void tryToOpen() {
    try {
      network = open();
    } catch (KafkaException e) {
      if (!failedToOpen) {
        LOG.error("Cannot make a client for Kafka", e);
      }
      failedToOpen = true;
      LockSupport.parkNanos(LAST_RECONNECT_MILLIS * 1_000_000);
    }
  }

  private NetworkClient client() {
    return requireNonNull(network).client();
  }

  private Selector selector() {
    return requireNonNull(network).selector();
  }

  private Network open() {
    // Every reader would log each failed connection. The monitor reports an outage once instead.
    LogContext silent =
        new LogContext() {
          @Override
          public Logger logger(Class<?> owner) {
            return NOPLogger.NOP_LOGGER;
          }
        };
    Metrics metrics = new Metrics();
    Selector selector =
        new Selector(
            NetworkReceive.UNLIMITED,
            Selector.NO_IDLE_TIMEOUT_MS,
            metrics,
            Time.SYSTEM,
            CLIENT_ID,
            Map.of(),
            /* metricsPerConnection= */ false,
            /* recordTimePerConnection= */ false,
            login.channels(silent),
            new Pool(),
            silent);
    NetworkClient client =
        new NetworkClient(
            new ManualMetadataUpdater(),
            /* metadata= */ null,
            selector,
            CLIENT_ID,
            REQUESTS_PER_CONNECTION,
            FIRST_RECONNECT_MILLIS,
            LAST_RECONNECT_MILLIS,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            /* defaultRequestTimeoutMs= */ Integer.MAX_VALUE,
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
    return new Network(metrics, selector, client);
  }

  /**
   * Returns a further connection, which is made once it is asked whether it is ready.
   *
   * @param onNews runs when it has become ready, has failed or has had an answer
   */
  public Connection to(Node broker, Runnable onNews) {
    return new Connection(new Node(nextId++, broker.host(), broker.port()), onNews);
  }

  /**
   * Waits up to this long for the sockets, moves whatever bytes they can take or give, and runs the
   * handlers of responses. Those may not keep a response's bytes.
   */
  public void poll(long nanos) {
    if (network == null) {
      // Without a wait on the sockets, since a wake-up may have come before there was a selector.
      tryToOpen();
      return;
    }
    refusedBytes = 0;
    if (lacksMemory) {
      // A connection that waits for memory stays readable, so the selector would not sleep.
      LockSupport.parkNanos(MEMORY_PAUSE_NANOS);
    } else if (isTrickling) {
      LockSupport.parkNanos(Math.min(nanos, GATHERING_NANOS));
    }
    lacksMemory = false;
    try {
      client().poll(Math.ceilDiv(Math.max(0, nanos), 1_000_000), Time.SYSTEM.milliseconds());
      long bytes = awaited.stream().mapToLong(Connection::takeNewBytes).sum();
      isTrickling = bytes > 0 && bytes < LITTLE_BYTES && selector().completedReceives().isEmpty();
    } catch (RuntimeException e) {
      failThoseOfLastPoll();
      throw e;
    } finally {
      selector().completedReceives().forEach(receive -> buffers.takeBack(receive.payload()));
      selector().clearCompletedReceives();
    }
    long nowMillis = nowMillis();
    awaited.removeIf(connection -> connection.isOver(nowMillis));
  }

  /** Kafka's client forgets all that a poll has brought if it cannot parse one of the answers. */
  private void failThoseOfLastPoll() {
    List.copyOf(awaited).forEach(Connection::failIfForgotten);
    Stream.concat(
            selector().completedReceives().stream().map(NetworkReceive::source),
            selector().disconnected().keySet().stream())
        .toList()
        .forEach(client()::disconnect);
  }

  /** Ends the current or the next wait in {@link #poll}. Safe from any thread. */
  public void wakeUp() {
    if (network != null) {
      selector().wakeup();
    }
  }

  /** One connection to a broker, which answers its requests one by one and in their order. */
  public final class Connection {
    private final Node node;
    private final Runnable onNews;
    private final List<ClientRequest> inFlight = new ArrayList<>();

    /** When the last byte of what is awaited came or was due, and how many have come. */
    private long heardMillis;

    private int heardBytes;
    private int oversizedBytes;

    /** How much of the answer that is coming the last poll had. */
    private int polledBytes;

    /** Since when the broker has been refusing requests. */
    private OptionalLong doubtedMillis = OptionalLong.empty();

    private boolean distrusted;

    private Connection(Node node, Runnable onNews) {
      this.node = node;
      this.onNews = onNews;
    }

    boolean isInFlight() {
      return !inFlight.isEmpty();
    }

    /** Returns whether a request can follow those that are under way. */
    boolean takesMore() {
      return isInFlight() && client().isReady(node, Time.SYSTEM.milliseconds());
    }

    boolean leadsTo(Node broker) {
      return node.port() == broker.port() && node.host().equals(broker.host());
    }

    /** Returns whether it is free for a request now, and starts to connect if need be. */
    public boolean ready() {
      if (network == null || isInFlight()) {
        return false;
      }
      if (distrusted) {
        distrusted = false;
        close();
      }
      boolean ready = client().ready(node, Time.SYSTEM.milliseconds());
      if (ready) {
        awaited.remove(this);
      } else if (!failed()
          && client().throttleDelayMs(node, Time.SYSTEM.milliseconds()) == 0
          && !awaited.contains(this)) {
        expectIn(0);
      }
      return ready;
    }

    /** Returns whether the last attempt to connect failed and no new one has begun. */
    boolean failed() {
      return network == null ? failedToOpen : client().connectionFailed(node);
    }

    /** Says why the broker cannot be asked. */
    public String trouble() {
      String address = node.host() + ":" + node.port();
      if (oversizedBytes > 0) {
        return "the broker at %s sent %d bytes at once, and a node of this memory takes at most %d"
            .formatted(address, oversizedBytes, buffers.limit());
      }
      AuthenticationException refusal =
          network == null ? null : client().authenticationException(node);
      return refusal == null
          ? "cannot reach the broker at " + address
          : "cannot log in to the broker at " + address + ": " + refusal.getMessage();
    }

    /** Returns the {@link #trouble} if it has failed or is silent, or null. */
    @Nullable String lastingTrouble() {
      return failed() || (awaited.contains(this) && nowMillis() - heardMillis > SILENCE_MILLIS)
          ? trouble()
          : null;
    }

    /**
     * Sends a request once it is {@link #ready} or {@link #takesMore}. A later poll always calls
     * the handler.
     *
     * @param waitMillis for how long the broker may hold the request
     */
    void send(
        AbstractRequest.Builder<?> request, int waitMillis, RequestCompletionHandler handler) {
      long wallMillis = Time.SYSTEM.milliseconds();
      RequestCompletionHandler noting =
          response -> {
            inFlight.removeIf(
                each -> each.correlationId() == response.requestHeader().correlationId());
            if (isInFlight()) {
              expectIn(0);
            } else {
              awaited.remove(this);
            }
            oversizedBytes = response.hasResponse() ? 0 : Math.max(oversizedBytes, refusedBytes);
            onNews.run();
            handler.onComplete(response);
          };
      ClientRequest sent =
          client()
              .newClientRequest(
                  node.idString(), request, wallMillis, true, Integer.MAX_VALUE, noting);
      client().send(sent, wallMillis);
      if (!isInFlight()) {
        expectIn(waitMillis);
      }
      inFlight.add(sent);
    }

    private void failIfForgotten() {
      int forgotten = inFlight.size() - client().inFlightRequestCount(node.idString());
      for (ClientRequest sent : inFlight.stream().limit(Math.max(0, forgotten)).toList()) {
        sent.callback()
            .onComplete(
                new ClientResponse(
                    sent.makeHeader(sent.requestBuilder().latestAllowedVersion()),
                    sent.callback(),
                    sent.destination(),
                    sent.createdTimeMs(),
                    Time.SYSTEM.milliseconds(),
                    /* disconnected= */ true,
                    /* versionMismatch= */ null,
                    /* authenticationException= */ null,
                    /* responseBody= */ null));
      }
    }

    private void expectIn(int millis) {
      awaited.add(this);
      heardMillis = nowMillis() + millis;
      heardBytes = 0;
      polledBytes = 0;
    }

    /**
     * Notes that the broker has refused to serve what it is said to lead. If that goes on it is
     * connected to anew, since another broker may have been given the address that its name had.
     */
    public void doubt() {
      if (doubtedMillis.isEmpty()) {
        doubtedMillis = OptionalLong.of(nowMillis());
      } else if (nowMillis() - doubtedMillis.getAsLong() > DOUBT_MILLIS) {
        doubtedMillis = OptionalLong.empty();
        distrusted = true;
      }
    }

    /** Gives up the request that the broker has, whose handler hears of that. */
    void hangUp() {
      client().disconnect(node.idString());
    }

    /** Ends it, and calls no handler. */
    void close() {
      awaited.remove(this);
      if (network != null) {
        client().close(node.idString());
      }
    }

    private @Nullable NetworkReceive unfinishedAnswer() {
      KafkaChannel channel = selector().channel(node.idString());
      return channel == null ? null : channel.currentReceive();
    }

    /** Returns how much of an unfinished answer has come since the last call. */
    private int takeNewBytes() {
      NetworkReceive answer = unfinishedAnswer();
      int before = polledBytes;
      polledBytes = answer == null ? 0 : answer.bytesRead();
      return Math.max(0, polledBytes - before);
    }

    private boolean isOver(long nowMillis) {
      if (isInFlight() && nowMillis < heardMillis) {
        return false;
      }
      NetworkReceive answer = unfinishedAnswer();
      int bytes = answer == null ? 0 : answer.bytesRead();
      // One that has its memory must time out, since the others may be waiting for just that.
      boolean waitsForMemory =
          lacksMemory && answer != null && bytes > 0 && !answer.memoryAllocated();
      if (bytes != heardBytes || waitsForMemory) {
        heardBytes = bytes;
        heardMillis = nowMillis;
      } else if (nowMillis - heardMillis > TIMEOUT_MILLIS
          && client().hasInFlightRequests(node.idString())) {
        hangUp();
      }
      boolean isOver =
          failed() || (!isInFlight() && client().isReady(node, Time.SYSTEM.milliseconds()));
      if (isOver) {
        onNews.run();
      }
      return isOver;
    }
  }

  private static long nowMillis() {
    return Time.SYSTEM.hiResClockMs();
  }

  /** Gives the connections their memory. One that is refused is not read until the next poll. */
  private final class Pool implements MemoryPool {
    @Override
    public @Nullable ByteBuffer tryAllocate(int size) {
      if (size > buffers.limit()) {
        refusedBytes = size;
        throw new InvalidReceiveException("the answer is too large");
      }
      ByteBuffer buffer = buffers.tryLend(size);
      lacksMemory |= buffer == null;
      return buffer;
    }

    @Override
    public void release(ByteBuffer buffer) {
      buffers.takeBack(buffer);
    }

    @Override
    public long size() {
      return buffers.limit();
    }

    @Override
    public long availableMemory() {
      return buffers.limit();
    }

    @Override
    public boolean isOutOfMemory() {
      return false;
    }
  }

  @Override
  public void close() {
    Network opened = network;
    if (opened != null) {
      opened.client().close();
      opened.metrics().close();
    }
  }
}
