package io.tidemark.server.local;

import io.tidemark.protocol.Role;
import io.tidemark.server.CommandFailure;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where one folder's nodes stand in their cluster. It is fixed once the cluster has three
 * coordinators, so that nodes keep their names and roles as others come and go.
 *
 * @param prefix of the nodes' names, which end in their numbers
 * @param machine null if each node stands for a machine of its own
 * @param coordinators the addresses of those that the cluster was created with, by name
 * @param servers how many of the first nodes do not work
 * @param gateways how many of the first nodes serve SQL
 * @param workers how many the whole cluster was created with
 * @param workersBefore how many of those are on hosts earlier in the list
 */
public record ClusterLayout(
    String host,
    String prefix,
    @Nullable String machine,
    String zone,
    SortedMap<String, String> coordinators,
    int servers,
    int gateways,
    int workers,
    int workersBefore) {
  static final int COORDINATORS = 3;
  private static final int LARGE_FROM_NODES = 17;
  private static final int NODES_PER_GATEWAY = 50;
  private static final int ALL = Integer.MAX_VALUE;

  /** One entry of a list of hosts. */
  public record Host(String address, String zone) {}

  /**
   * Lays out a cluster on loopback. In a large one the first few nodes serve, and the rest work.
   */
  public static ClusterLayout onThisMachine(int nodes, int basePort) {
    return onThisMachine(nodes, index -> ClusterDescription.peerPort(basePort, index));
  }

  private static ClusterLayout onThisMachine(int nodes, IntUnaryOperator peerPorts) {
    SortedMap<String, String> coordinators = new TreeMap<>();
    for (int i = 0; i < (nodes < COORDINATORS ? 1 : COORDINATORS); i++) {
      coordinators.put("node" + (i + 1), ClusterDescription.HOST + ":" + peerPorts.applyAsInt(i));
    }
    boolean large = nodes >= LARGE_FROM_NODES;
    int servers = large ? Math.max(COORDINATORS, nodes / NODES_PER_GATEWAY) : 0;
    return new ClusterLayout(
        ClusterDescription.HOST,
        "node",
        null,
        "",
        coordinators,
        servers,
        large ? servers : ALL,
        nodes - servers,
        0);
  }

  /** Lays out one host's part of a cluster that has this many nodes on each host. */
  public static ClusterLayout among(List<Host> hosts, Host self, int nodes, int basePort) {
    if (hosts.size() < COORDINATORS
        || hosts.stream().map(Host::address).distinct().count() < hosts.size()) {
      throw new CommandFailure("--hosts needs at least three hosts, and none twice");
    }
    SortedMap<String, String> coordinators = new TreeMap<>();
    for (Host host : hosts.subList(0, COORDINATORS)) {
      coordinators.put(
          host.address + "-1", host.address + ":" + ClusterDescription.peerPort(basePort, 0));
    }
    int place = hosts.indexOf(self);
    int servers = hosts.size() * nodes >= LARGE_FROM_NODES ? COORDINATORS : 0;
    return new ClusterLayout(
        self.address,
        self.address + "-",
        self.address,
        self.zone,
        coordinators,
        place < servers ? 1 : 0,
        1,
        hosts.size() * nodes - servers,
        place * nodes - Math.min(place, servers));
  }

  /** Returns this layout of a small cluster on this machine, once the cluster has so many nodes. */
  ClusterLayout grownTo(int nodes, IntUnaryOperator peerPorts) {
    if (coordinators.size() > 1 || nodes <= workers) {
      return this;
    }
    ClusterLayout grown = onThisMachine(Math.min(nodes, COORDINATORS), peerPorts);
    return new ClusterLayout(
        host,
        prefix,
        machine,
        zone,
        grown.coordinators,
        servers,
        gateways,
        grown.workers,
        workersBefore);
  }

  boolean isLarge() {
    return workers + COORDINATORS >= LARGE_FROM_NODES && gateways != ALL;
  }

  NodeId name(int index) {
    return new NodeId(prefix + (index + 1));
  }

  NodeId servingName(int index) {
    return new NodeId((machine == null ? "" : prefix) + "serving" + (index + 1));
  }

  Set<Role> roles(int index) {
    Set<Role> roles = ClusterDescription.usualRoles(coordinators.containsKey(name(index).name()));
    if (index < servers) {
      roles.remove(Role.WORKER);
    }
    if (index >= gateways) {
      roles.remove(Role.GATEWAY);
    }
    return roles;
  }
}
