package io.tidemark.server.local;

import io.tidemark.protocol.Grid;
import io.tidemark.protocol.Role;
import io.tidemark.server.credentials.Credentials;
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
 * @param memoryBytes the budget of each node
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

  public String psqlCommand() {
    return "psql -h %s -p %d -U tidemark".formatted(HOST, basePort);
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
    return new NodeConfig(
        name,
        clusterId,
        usualRoles(coordinators.containsKey(name)),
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
        memoryBytes,
        shards, nodes, Grid.GROUPED_FROM,
        credentials == null ? null : new Credentials(Path.of(credentials)));
  }

  private String peerAddress(int index) {
    return HOST + ":" + peerPort(index);
  }

  private static NodeId name(int index) {
    return new NodeId("node" + (index + 1));
  }
}
