package io.tidemark.coordinator;

import io.tidemark.coordinator.membership.NodeRegistry;
import io.tidemark.coordinator.pacing.SourceStates;
import io.tidemark.coordinator.placement.LeavingNodes;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.reads.Announcer;
import io.tidemark.coordinator.reads.GatewayLeases;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.ClusterReport.NodeReport;
import io.tidemark.protocol.CostReport;
import io.tidemark.protocol.NodeRelease;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.WorkerReport;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes the cluster for the system tables. */
final class ClusterReporter {
  private final Clock clock;
  private final NodeId self;

  private final WorkerHeartbeats workers;
  private final GatewayLeases gateways;
  private final Map<NodeId, Heard> peers = new HashMap<>();

  private final WorkerUsage usage;

  private record Heard(ToCoordinator.CoordinatorStatus status, long atNanos) {}

  ClusterReporter(Platform platform, WorkerHeartbeats workers, GatewayLeases gateways) {
    this.clock = platform.clock();
    this.self = platform.network().self();

    this.workers = workers;
    this.gateways = gateways;
    usage = new WorkerUsage(workers);
  }

  void accept(NodeId coordinator, ToCoordinator.CoordinatorStatus status) {
    peers.put(coordinator, new Heard(status, clock.nanos()));
  }

  void accept(NodeId worker, ToCoordinator.StorageStatus status, Catalog catalog) {
    usage.accept(worker, status, catalog);
    workers.accept(worker, status);
  }

  CostReport costs(Catalog catalog) {
    return usage.costs(catalog);
  }

  WorkerReport workers(ClusterState state, Leader leader) {
    return new WorkerReport(
        progress(state.placement(), leader.stragglers()),
        usage.storage(state.history().newestCatalog()));
  }

  ClusterReport report(
      ClusterState state, Leader leader, NodeRegistry register, Announcer announcer) {
    List<NodeId> coordinators = register.voters();
    Set<NodeId> refused = announcer.refused();
    SortedSet<NodeId> nodes = new TreeSet<>(coordinators);
    nodes.addAll(state.placement().addresses().keySet());
    nodes.addAll(workers.known());
    gateways.known().stream().filter(node -> !refused.contains(node)).forEach(nodes::add);
    nodes.removeIf(leader.membershipManager().departures()::isGone);
    Map<NodeId, List<ShardPlacement>> replicas = new HashMap<>();
    for (ShardPlacement shard : state.placement().shards()) {
      shard
          .holders()
          .forEach(node -> replicas.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard));
    }
    return new ClusterReport(
        nodes.stream()
            .map(node ->
                node(
                    node,
                    state.placement(),
                    replicas,
                    leader,
                    coordinators.contains(node),
                    register.releaseOf(node)))
            .toList(),
        SourceWatch.sourcesOf(state.history().newestCatalog()).stream()
            .filter(source -> !source.building())
            .map(new SourceReporter(state, leader.watch(), workers)::report)
            .toList(),
        leader.decisions(),
        pins(state.history()),
        leader
            .meter()
            .report(announcer.servedCatalog(), new SourceStates(state, leader.watch(), workers)),
        leader.sinks().report(),
        leader.backups().report(),
        leader.archives.report());
  }

  private List<WorkerReport.Progress> progress(Placement placement, Set<NodeId> stragglers) {
    Map<NodeId, Integer> weights =
        placement.members().stream()
            .collect(Collectors.toMap(Placement.Member::node, Placement.Member::weight));
    return workers.up().stream()
        .map(node -> {
          ToCoordinator.WorkerStatus status = workers.status(node);
          boolean holdsBack =
              stragglers.contains(node) && status.work().waitingFor().nodes().isEmpty();
          return new WorkerReport.Progress(
              node,
              holdsBack,
              status.work(),
              status.strain().busy(),
              weights.getOrDefault(node, 0));
        })
        .toList();
  }

  private List<ClusterReport.Held> pins(ReadableEpochs history) {
    List<ClusterReport.Held> rows = new ArrayList<>();
    List<Long> pinned = history.pinnedEpochs();
    pinned.forEach(epoch -> rows.add(new ClusterReport.Held(epoch, "pin_epoch()")));
    history
        .holds()
        .forEach((gateway, held) ->
            held.stream()
                .filter(epoch -> epoch < history.floor())
                .filter(epoch -> !pinned.contains(epoch) || gateways.isReading(gateway, epoch))
                .forEach(epoch -> rows.add(new ClusterReport.Held(epoch, gateway.name()))));
    return rows;
  }

  private NodeReport node(
      NodeId node,
      Placement placement,
      Map<NodeId, List<ShardPlacement>> replicas,
      Leader leader,
      boolean coordinates,
      @Nullable NodeRelease release) {
    List<Role> roles = new ArrayList<>();
    if (coordinates) {
      roles.add(Role.COORDINATOR);
    }
    if (workers.known().contains(node) || placement.addresses().containsKey(node)) {
      roles.add(Role.WORKER);
    }
    String servingObstacle = gateways.servingObstacle(node);
    if (gateways.known().contains(node)) {
      roles.add(servingObstacle == null ? Role.GATEWAY : Role.SERVING);
    }
    Heard peer = coordinates ? peers.get(node) : null;
    LeavingNodes leavers = leader.membershipManager().departures();
    boolean peerHeard =
        peer != null && clock.nanos() - peer.atNanos < WorkerHeartbeats.SILENCE.toNanos();
    List<ShardPlacement> own = replicas.getOrDefault(node, List.of());
    int led = (int) own.stream().filter(shard -> shard.leader().equals(node)).count();
    int inSync = (int) own.stream().filter(shard -> shard.inSync().contains(node)).count();
    int missing = own.size() - inSync;
    String state = "catching up";
    String detail = null;
    String whyLeftOut = leader.whyLeftOut(node);
    boolean isDown = !peerHeard && !workers.isHeard(node) && !gateways.isHeard(node);
    if (isDown) {
      state = "down";
    } else if (leavers.isStopping(node)) {
      state = "stopping";
    } else if (leavers.isDeparting(node)) {
      state = inSync + missing > 0 ? "draining" : "drained";
    } else if (workers.isLoading(node)) {
      detail = "it is loading its copies";
    } else if (workers.isHeard(node) && !workers.isUp(node)) {
      state = "faulty";
      detail = workers.status(node).fault();
    } else if (peer != null && !peer.status.waitingFor().isEmpty()) {
      detail = peer.status.waitingFor();
    } else if (servingObstacle != null && !servingObstacle.isEmpty()) {
      detail = servingObstacle;
    } else if (whyLeftOut != null) {
      state = missing > 0 ? state : "up";
      detail = "it is left out, because " + whyLeftOut;
    } else if (missing > 0) {
      detail = missing + " copies are not in sync";
    } else if (inSync == 0 && leader.awaitsReplicas(node)) {
      detail = "it has yet to be given copies";
    } else {
      state = "up";
      detail = node.equals(self) ? leader.obstacle() : null;
      if (detail == null && leader.isRelieved(node)) {
        detail = "it leads nothing, because its machine is short of CPU time";
      }
    }
    return new NodeReport(
        node, roles, state, node.equals(self), led, inSync, detail, isDown ? null : release);
  }
}
