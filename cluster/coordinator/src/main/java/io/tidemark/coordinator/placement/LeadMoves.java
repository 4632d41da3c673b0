package io.tidemark.coordinator.placement;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides which shards change their leaders: at once where they must, or else a few at a time. */
final class LeadMoves {
  private final WorkerHeartbeats workers;
  private final LeavingNodes leavers;
  private final ReliableWorkers trust;
  private final Weights weights;

  /** The inputs for which the last search found nothing to move. */
  private List<Object> levelFor = List.of();

  LeadMoves(
      WorkerHeartbeats workers, LeavingNodes leavers, ReliableWorkers trust, Weights weights) {
    this.workers = workers;
    this.leavers = leavers;
    this.trust = trust;
    this.weights = weights;
  }

  /**
   * Returns the trusted workers that are fit to lead: members, and those that have all their
   * replicas and have warmed up. When all are cold alike, as after a power cut, that is not held
   * against any.
   */
  Set<NodeId> ready(Placement placement, List<ShardPlacement> shards) {
    List<NodeId> trusted = workers.up().stream().filter(trust::mayLead).toList();
    Set<NodeId> ready = new HashSet<>(trusted);
    if (trusted.stream().anyMatch(node -> !workers.status(node).cold())) {
      ready.removeIf(node -> workers.status(node).cold());
    }
    Set<NodeId> holding = new HashSet<>();
    for (ShardPlacement shard : shards) {
      holding.addAll(shard.inSync());
      shard.assigned().stream()
          .filter(node -> !shard.inSync().contains(node))
          .forEach(ready::remove);
    }
    ready.retainAll(holding);
    for (Member member : placement.members()) {
      if (trust.mayLead(member.node()) && workers.isRunning(member)) {
        ready.add(member.node());
      }
    }
    return ready;
  }

  /**
   * Replaces the leaders that are not among their shard's best replicas, and no others.
   *
   * @param canLead which workers could take a lead at all
   */
  List<ShardPlacement> replaceUnfit(
      List<ShardPlacement> shards, Set<NodeId> ready, Predicate<NodeId> canLead) {
    List<List<NodeId>> candidates = new ArrayList<>();
    for (ShardPlacement shard : shards) {
      List<NodeId> fit = fit(candidates.size(), shard, ready, canLead);
      candidates.add(
          fit.contains(shard.leader()) ? List.of(shard.leader()) : assignedHere(shard, fit));
    }
    return led(
        shards, LeaderPlacer.choose(leaders(shards), candidates, weights::of), shards.size());
  }

  /** Takes one step towards leads that match the weights and lie on their assigned workers. */
  List<ShardPlacement> level(Placement placement, Set<NodeId> ready, Predicate<NodeId> canLead) {
    List<ShardPlacement> shards = placement.shards();
    Map<NodeId, Integer> weighed =
        ready.stream().filter(canLead).collect(Collectors.toMap(node -> node, weights::of));
    List<Object> inputs = List.of(placement.version(), weighed, trust.besideCut());
    if (inputs.equals(levelFor)) {
      return shards;
    }
    List<List<NodeId>> candidates = new ArrayList<>();
    for (ShardPlacement shard : shards) {
      candidates.add(assignedHere(shard, fit(candidates.size(), shard, ready, canLead)));
    }
    List<ShardPlacement> next =
        led(
            shards,
            LeaderPlacer.choose(leaders(shards), candidates, weights::of),
            Math.ceilDiv(shards.size(), PlacementLimits.MOVED_ONE_IN));
    levelFor = next.equals(shards) ? inputs : List.of();
    return next;
  }

  /** Returns the shard's replicas in sync, less those that are a worse choice than another. */
  private List<NodeId> fit(
      int number, ShardPlacement shard, Set<NodeId> ready, Predicate<NodeId> canLead) {
    List<NodeId> fit =
        shard.inSync().stream()
            .filter(node -> node.equals(shard.leader()) || canLead.test(node))
            .toList();
    fit = prefer(fit, node -> !leavers.isStopping(node));
    fit = prefer(fit, trust::isTrusted);
    fit = prefer(fit, ready::contains);
    // Gateways send all writes to this shard's leader, also those on the side that is left out.
    return number == Catalog.TABLES_SHARD
        ? prefer(fit, node -> !trust.besideCut().contains(node))
        : fit;
  }

  /** A shard that has moved to newcomers only may keep its leader until one has a full weight. */
  private List<NodeId> assignedHere(ShardPlacement shard, List<NodeId> fit) {
    boolean leaderMayStay =
        !leavers.isDeparting(shard.leader())
            && shard.assigned().stream()
                .allMatch(assignee -> weights.of(assignee) < Member.FULL_WEIGHT);
    return prefer(
        fit,
        node -> shard.assigned().contains(node) || (leaderMayStay && node.equals(shard.leader())));
  }

  private static List<ShardPlacement> led(
      List<ShardPlacement> shards, List<NodeId> leaders, int mostMoves) {
    List<ShardPlacement> next = new ArrayList<>(shards);
    IntStream.range(0, shards.size())
        .filter(shard -> !leaders.get(shard).equals(shards.get(shard).leader()))
        .limit(mostMoves)
        .forEach(shard -> next.set(shard, shards.get(shard).withLeader(leaders.get(shard))));
    return next;
  }

  private static List<NodeId> leaders(List<ShardPlacement> shards) {
    return shards.stream().map(ShardPlacement::leader).toList();
  }

  private static List<NodeId> prefer(List<NodeId> nodes, Predicate<NodeId> wish) {
    List<NodeId> preferred = nodes.stream().filter(wish).toList();
    return preferred.isEmpty() ? nodes : preferred;
  }
}
