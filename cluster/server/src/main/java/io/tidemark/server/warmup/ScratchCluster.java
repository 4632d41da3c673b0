package io.tidemark.server.warmup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.consensus.restart.Loss;
import io.tidemark.protocol.Role;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.server.credentials.Credentials;
import io.tidemark.server.node.Node;
import io.tidemark.server.node.NodeConfig;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A small cluster inside this process, on loopback, that is thrown away with its folder. */
public final class ScratchCluster implements AutoCloseable {
  private static final long NODE_BYTES = 1L << 30;
  private static final int TOPICS = 2;

  /**
   * What the cluster is like.
   *
   * @param servers how many of the nodes are coordinators and gateways as well as workers
   * @param bareGateways how many more are gateways alone, and so ask other nodes for every row
   */
  public record Shape(
      int nodes, int servers, int bareGateways, int shards, int groupedFrom, boolean secure) {}

  private final Path folder;
  private final Shape shape;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Integer> sqlPorts = new ArrayList<>();
  private final LoopbackBroker broker;
  private final long endNanos;
  private final AtomicReference<@Nullable Throwable> firstHalt = new AtomicReference<>();
  private String password = "";

  /** Describes a cluster whose connections give up once its time is over. */
  public ScratchCluster(Path folder, Shape shape, Duration time) throws IOException {
    broker = new LoopbackBroker(new SystemClock(), SampleEvents::at);
    endNanos = System.nanoTime() + time.toNanos();
    this.folder = folder;
    this.shape = shape;
  }

  /** Starts the nodes, and pipelines on about this many events a second. */
  public void start(int eventsPerSecond)
      throws IOException, GeneralSecurityException, SQLException {
    startNodes(shape.secure ? createCredentials() : null);
    String pipelines =
        Resources.toString(
            Resources.getResource(ScratchCluster.class, "pipelines.sql"), StandardCharsets.UTF_8);
    awaitFirstEpoch();
    try (Connection connection = connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(pipelines.replace("$broker", broker.address()));
    }
    broker.flow(eventsPerSecond / TOPICS);
  }

  /** Opens a connection. Successive numbers take turns among the gateways. */
  public Connection connect(int number) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/tidemark?sslmode=%s&socketTimeout=%d&preferQueryMode=extendedForPrepared"
            .formatted(
                sqlPorts.get(number % sqlPorts.size()),
                shape.secure ? "require" : "disable",
                Math.max(0, timeLeft().toSeconds()) + 1),
        "tidemark",
        password);
  }

  Duration timeLeft() {
    return Duration.ofNanos(endNanos - System.nanoTime());
  }

  /** Throws if a node has halted, which does not end the process as a real node's halt does. */
  @Override
  public void close() throws IOException {
    nodes.forEach(Node::close);
    broker.close();
    delete(folder);
    if (firstHalt.get() != null) {
      throw new IllegalStateException("a scratch node halted", firstHalt.get());
    }
  }

  static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private Credentials createCredentials() throws IOException, GeneralSecurityException {
    Credentials credentials = new Credentials(folder.resolve("credentials"));
    password = credentials.create(List.of("127.0.0.1"));
    return credentials;
  }

  private void startNodes(@Nullable Credentials credentials) throws IOException {
    int all = shape.nodes + shape.bareGateways;
    List<Integer> ports = freePorts(2 * all);
    SortedMap<NodeId, String> coordinators = new TreeMap<>();
    for (int i = 0; i < shape.servers; i++) {
      coordinators.put(name(i), "127.0.0.1:" + ports.get(i));
    }
    String clusterId = UUID.randomUUID().toString();
    for (int i = 0; i < all; i++) {
      String address = "127.0.0.1:" + ports.get(i);
      NodeConfig config =
          new NodeConfig(
              name(i),
              clusterId,
              i < shape.servers
                  ? EnumSet.of(Role.COORDINATOR, Role.WORKER, Role.GATEWAY)
                  : EnumSet.of(i < shape.nodes ? Role.WORKER : Role.GATEWAY),
              folder.resolve(name(i).name()),
              address,
              address,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.get(all + i)),
              coordinators,
              Loss.NONE,
              Set.of(),
              name(i).name(),
              "",
              1,
              NODE_BYTES,
              shape.shards,
              shape.nodes,
              shape.groupedFrom,
              credentials);
      if (config.roles().contains(Role.GATEWAY)) {
        sqlPorts.add(config.sqlAddress().getPort());
      }
      if (i < shape.servers) {
        Node.format(config);
      }
      nodes.add(Node.startEmbedded(config, cause -> firstHalt.compareAndSet(null, cause)));
    }
  }

  /** Each attempt waits a few seconds for the cluster to form. */
  private void awaitFirstEpoch() throws SQLException {
    while (true) {
      try (Connection probe = connect(0);
          Statement statement = probe.createStatement()) {
        statement.execute("SELECT current_epoch()");
        return;
      } catch (SQLException e) {
        if (timeLeft().isNegative()
            || !SqlState.CANNOT_CONNECT_NOW.code().equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  private static NodeId name(int index) {
    return new NodeId("scratch" + index);
  }

  private static List<Integer> freePorts(int count) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < count) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      }
      return sockets.stream().map(ServerSocket::getLocalPort).toList();
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
  }
}
