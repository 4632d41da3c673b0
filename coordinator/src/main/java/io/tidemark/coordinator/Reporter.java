package io.tidemark.coordinator;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.epochs.SourceWatch;
import io.tidemark.coordinator.placement.Workers;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.Relation;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.ClusterReport.NodeReport;
import io.tidemark.protocol.ClusterReport.SourceReport;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** Describes nodes and sources for the system tables. */
final class Reporter {
  private final Clock clock;
  private final NodeId self;
  private final List<NodeId> coordinators;
  private final Workers workers;
  private final Gateways gateways;
  private final Map<NodeId, Heard> peers = new HashMap<>();

  private record Heard(ToCoordinator.CoordinatorStatus status, long atNanos) {}

  Reporter(Platform platform, List<NodeId> coordinators, Workers workers, Gateways gateways) {
    this.clock = platform.clock();
    this.self = platform.network().self();
    this.coordinators = coordinators;
    this.workers = workers;
    this.gateways = gateways;
  }

  void accept(NodeId coordinator, ToCoordinator.CoordinatorStatus status) {
    peers.put(coordinator, new Heard(status, clock.nanos()));
  }

  ClusterReport report(ClusterState state, Leader leader) {
    SortedSet<NodeId> nodes = new TreeSet<>(coordinators);
    nodes.addAll(state.placement().addresses().keySet());
    nodes.addAll(workers.known());
    nodes.addAll(gateways.known());
    return new ClusterReport(
        nodes.stream().map(node -> node(node, state.placement(), leader)).toList(),
        SourceWatch.sourcesOf(state.history().newestCatalog()).stream()
            .map(source -> source(source, state, leader.watch()))
            .toList());
  }

  private NodeReport node(NodeId node, Placement placement, Leader leader) {
    List<Role> roles = new ArrayList<>();
    if (coordinators.contains(node)) {
      roles.add(Role.COORDINATOR);
    }
    if (workers.known().contains(node) || placement.addresses().containsKey(node)) {
      roles.add(Role.WORKER);
    }
    if (gateways.known().contains(node)) {
      roles.add(Role.GATEWAY);
    }
    Heard peer = peers.get(node);
    boolean peerHeard = peer != null && clock.nanos() - peer.atNanos < Workers.SILENCE.toNanos();
    int led =
        (int) placement.shards().stream().filter(shard -> shard.leader().equals(node)).count();
    int inSync =
        (int) placement.shards().stream().filter(shard -> shard.inSync().contains(node)).count();
    long missing =
        placement.shards().stream()
            .filter(shard -> shard.homes().contains(node) && !shard.inSync().contains(node))
            .count();
    String state = "catching up";
    String detail = null;
    if (!peerHeard && !workers.isHeard(node) && !gateways.isHeard(node)) {
      state = "down";
    } else if (workers.isHeard(node) && !workers.isUp(node)) {
      state = "faulty";
      detail = workers.status(node).fault();
    } else if (peer != null && !peer.status.waitingFor().isEmpty()) {
      detail = peer.status.waitingFor();
    } else if (missing > 0) {
      detail = missing + " copies are not in sync";
    } else {
      state = "up";
      detail = node.equals(self) ? leader.obstacle() : null;
    }
    return new NodeReport(node, roles, state, node.equals(self), led, inSync, detail);
  }

  private static SourceReport source(
      Relation.Source source, ClusterState state, SourceWatch watch) {
    SourceProgress progress = state.history().latest().sources().get(source.id());
    String stopped = state.whyStopped(source.id());
    if (stopped != null) {
      return new SourceReport(source.name(), "stopped", null, stopped);
    }
    return switch (watch.finding(source.id())) {
      case SourceMonitor.Unreachable(String reason) ->
          new SourceReport(source.name(), "unreachable", null, reason);
      case SourceMonitor.Found found -> {
        long read = LongStream.of(progress == null ? found.starts() : progress.offsets()).sum();
        long lag = Math.max(0, LongStream.of(found.ends()).sum() - read);
        yield new SourceReport(source.name(), source.paused() ? "paused" : "running", lag, null);
      }
    };
  }
}
