package io.tidemark.server.local;

import io.tidemark.protocol.Grid;
import io.tidemark.protocol.Role;
import io.tidemark.server.backup.Restore;
import io.tidemark.server.credentials.Credentials;
import io.tidemark.server.node.Node;
import io.tidemark.server.node.NodeConfig;
import io.tidemark.types.NodeId;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to start a local cluster's nodes again.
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
    @Nullable String credentials) {
  public static final int DEFAULT_NODES = 3;
  public static final int DEFAULT_BASE_PORT = 5440;
  public static final int DEFAULT_SHARDS = 256;

  static final String HOST = "127.0.0.1";
  private static final int COORDINATORS = 3;
  private static final int PORTS_PER_NODE = 10;
  private static final int LARGE_FROM_NODES = 17;
  private static final int NODES_PER_GATEWAY = 50;
  private static final int SHARDS_PER_NODE = 4;
  private static final long SERVER_BYTES = 2L << 30;

  public ClusterDescription {
    if (basePort + (long) PORTS_PER_NODE * nodes > 65535) {
      throw new CommandFailure(
          "%d nodes from port %d on need ports past 65535".formatted(nodes, basePort));
    }
  }

  /** Returns the roles of a node that is not told which to take. */
  public static Set<Role> usualRoles(boolean coordinator) {
    return coordinator ? EnumSet.allOf(Role.class) : EnumSet.of(Role.WORKER, Role.GATEWAY);
  }

  public static int defaultShards(int nodes) {
    return Math.max(DEFAULT_SHARDS, SHARDS_PER_NODE * nodes);
  }

  /** In a large cluster the first few nodes coordinate and serve, and the others only work. */
  boolean isLarge() {
    return nodes >= LARGE_FROM_NODES;
  }

  public String psqlCommand() {
    return "psql -h %s -p %d -U tidemark".formatted(HOST, basePort);
  }

  public String consoleUrl() {
    return "%s://%s:%d".formatted(credentials == null ? "http" : "https", HOST, peerPort(0) + 1);
  }

  /** Fills the new nodes' folders from a backup. */
  public void restore(Restore backup, Path folder) {
    int share = 0;
    for (int index = 0; index < nodes; index++) {
      NodeConfig node = nodeConfig(index, folder);
      Node.restore(node, backup, share, node.workers());
      share += node.roles().contains(Role.WORKER) ? 1 : 0;
    }
  }

  int sqlPort(int index) {
    return basePort + PORTS_PER_NODE * index;
  }

  int peerPort(int index) {
    return sqlPort(index) + 1;
  }

  NodeConfig nodeConfig(int index, Path folder) {
    SortedMap<NodeId, String> coordinators = new TreeMap<>();
    for (int i = 0; i < Math.min(nodes, COORDINATORS); i++) {
      coordinators.put(name(i), peerAddress(i));
    }
    NodeId name = name(index);
    int servers = isLarge() ? Math.max(COORDINATORS, nodes / NODES_PER_GATEWAY) : 0;
    Set<Role> roles = usualRoles(coordinators.containsKey(name));
    if (isLarge()) {
      roles.remove(index < servers ? Role.WORKER : Role.GATEWAY);
    }
    return new NodeConfig(
        name,
        clusterId,
        roles,
        folder.resolve(name.name()),
        peerAddress(index),
        peerAddress(index),
        new InetSocketAddress(InetAddress.ofLiteral(HOST), sqlPort(index)),
        coordinators,
        Set.of(),
        // Each node stands for a machine, so that the copies of a shard go to different nodes.
        name.name(),
        "",
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), nodes),
        index < servers ? Math.max(memoryBytes, SERVER_BYTES) : memoryBytes,
        shards,
        nodes - servers,
        Grid.GROUPED_FROM,
        credentials == null ? null : new Credentials(Path.of(credentials)));
  }

  private String peerAddress(int index) {
    return HOST + ":" + peerPort(index);
  }

  private static NodeId name(int index) {
    return new NodeId("node" + (index + 1));
  }
}
