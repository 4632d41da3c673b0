package io.tidemark.server.local;

import io.tidemark.consensus.restart.Loss;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.server.CommandFailure;
import io.tidemark.server.backup.Restore;
import io.tidemark.server.backup.RestoreSource;
import io.tidemark.server.credentials.Credentials;
import io.tidemark.server.node.Node;
import io.tidemark.server.node.NodeConfig;
import io.tidemark.types.NodeId;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to start one folder's nodes again.
 *
 * @param memoryBytes the budget of each node. Those of a large cluster that do not work get at
 *     least 2 GiB.
 * @param credentials their folder, or null if the cluster has none
 */
public record ClusterDescription(
    String clusterId,
    int nodes,
    int basePort,
    long memoryBytes,
    int shards,
    @Nullable String credentials,
    ClusterLayout layout,
    ServingLayout serving) {
  public static final int DEFAULT_NODES = 3;
  public static final int DEFAULT_BASE_PORT = 5440;
  public static final int DEFAULT_SHARDS = 256;

  static final String HOST = "127.0.0.1";

  private static final int PORTS_PER_NODE = 10;

  private static final int SHARDS_PER_NODE = 4;

  /** From so many on, a gateway has to ask other nodes for most rows. */
  private static final int SERVED_FROM_WORKERS = 8;

  private static final long SERVER_BYTES = 2L << 30;

  public ClusterDescription {
    // Releases before 0.4.0 wrote none.
    serving = Objects.requireNonNullElse(serving, ServingLayout.NONE);
    checkPorts(basePort, serving.slotsUsed(nodes));
  }

  /** Describes a cluster without serving nodes. */
  public static ClusterDescription of(
      String clusterId,
      int nodes,
      int basePort,
      long memoryBytes,
      int shards,
      @Nullable String credentials,
      ClusterLayout layout) {
    return new ClusterDescription(
        clusterId, nodes, basePort, memoryBytes, shards, credentials, layout, ServingLayout.NONE);
  }

  private static void checkPorts(int basePort, long nodes) {
    if (basePort + PORTS_PER_NODE * nodes > 65535) {
      throw new CommandFailure(
          "%d nodes from port %d on need ports past 65535".formatted(nodes, basePort));
    }
  }

  /** Returns the roles of a node that is not told which to take. */
  public static Set<Role> usualRoles(boolean coordinator) {
    return coordinator
        ? EnumSet.of(Role.COORDINATOR, Role.WORKER, Role.GATEWAY)
        : EnumSet.of(Role.WORKER, Role.GATEWAY);
  }

  public static int defaultShards(int nodes) {
    return Math.max(DEFAULT_SHARDS, SHARDS_PER_NODE * nodes);
  }

  public ClusterDescription withNodes(int count) {
    return new ClusterDescription(
        clusterId, count, basePort, memoryBytes, shards, credentials, layout, serving);
  }

  public ClusterDescription withServingNodes(int count) {
    checkPorts(basePort, (long) nodes + count);
    return new ClusterDescription(
        clusterId,
        nodes,
        basePort,
        memoryBytes,
        shards,
        credentials,
        layout,
        serving.resized(count, nodes));
  }

  ClusterDescription withLayout(ClusterLayout other) {
    return new ClusterDescription(
        clusterId, nodes, basePort, memoryBytes, shards, credentials, other, serving);
  }

  static int peerPort(int basePort, int index) {
    return basePort + PORTS_PER_NODE * index + 1;
  }

  public String psqlCommand() {
    return "psql -h %s -p %d -U tidemark".formatted(layout.host(), basePort);
  }

  /** Says where applications should send their queries, unless any node will do. */
  public Optional<String> adviceOnQueries() {
    if (serving.nodes() > 0) {
      return Optional.of(
          IntStream.range(nodes, allNodes())
              .mapToObj(index -> layout.host() + ":" + (peerPort(index) - 1))
              .collect(Collectors.joining(", ", "Send applications' queries to ", "")));
    }
    return Math.max(nodes, layout.workers()) < SERVED_FROM_WORKERS
        ? Optional.empty()
        : Optional.of("Queries would cost far less on a serving node, which --serving 1 adds.");
  }

  public String consoleUrl() {
    return "%s://%s:%d"
        .formatted(credentials == null ? "http" : "https", layout.host(), peerPort(0) + 1);
  }

  /** Fills the new nodes' folders from a backup. */
  public void restore(RestoreSource backup, Path folder) {
    List<NodeConfig> all =
        IntStream.range(0, nodes).mapToObj(index -> nodeConfig(index, folder, Set.of())).toList();
    List<NodeConfig> workers =
        all.stream().filter(node -> node.roles().contains(Role.WORKER)).toList();
    Restore.sideBySide(
        all,
        node ->
            Node.restore(
                node, backup, layout.workersBefore() + workers.indexOf(node), node.workers()));
  }

  int peerPort(int index) {
    return peerPort(
        basePort, index < nodes ? serving.slotOfOther(index) : serving.slots().get(index - nodes));
  }

  /** Returns how many nodes there are. Wherever they are counted, the serving nodes come last. */
  int allNodes() {
    return nodes + serving.nodes();
  }

  NodeId name(int index) {
    return index < nodes ? layout.name(index) : layout.servingName(index - nodes);
  }

  NodeConfig nodeConfig(int index, Path folder, Set<NodeId> lostWorkers) {
    boolean serves = index >= nodes;
    SortedMap<NodeId, String> coordinators = new TreeMap<>();
    layout.coordinators().forEach((name, address) -> coordinators.put(new NodeId(name), address));
    NodeId name = name(index);
    int processors = Runtime.getRuntime().availableProcessors();
    return new NodeConfig(
        name,
        clusterId,
        serves ? Set.of(Role.SERVING) : layout.roles(index),
        folder.resolve(name.name()),
        peerAddress(index),
        peerAddress(index),
        new InetSocketAddress(layout.host(), peerPort(index) - 1),
        coordinators,
        Loss.NONE,
        lostWorkers,
        Objects.requireNonNullElse(layout.machine(), name.name()),
        layout.zone(),
        Math.ceilDiv(processors, serves ? serving.nodes() : nodes),
        index < layout.servers() ? Math.max(memoryBytes, SERVER_BYTES) : memoryBytes,
        shards,
        layout.workers(),
        nodes > processors ? WorkerGroups.CROWDED_GROUPED_FROM : WorkerGroups.GROUPED_FROM,
        credentials == null ? null : new Credentials(Path.of(credentials)));
  }

  private String peerAddress(int index) {
    return layout.host() + ":" + peerPort(index);
  }
}
