package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gives less work to a node that cannot keep up while others can, whether it is slow or has a hot
 * shard, and gives the work back once it has room. Each change costs a rollback, so changes are
 * few.
 */
final class Balance {
  private static final double SATURATED = 0.9;

  /** How much less busy the others must be for a move to pay. */
  private static final double MARGIN = 0.15;

  private static final int LEAST_WEIGHT = 5;

  /** Below this weight, a node gives up copies too and not only their lead. */
  private static final int SHEDS_COPIES = 30;

  private static final long RELIEVE_AFTER_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long RESTORE_AFTER_NANOS = Duration.ofSeconds(30).toNanos();

  private final Workers workers;
  private final SortedMap<NodeId, Integer> weights = new TreeMap<>();
  private final Map<Integer, Integer> hotShards = new HashMap<>();

  Balance(Workers workers, Placement placement) {
    this.workers = workers;
    placement.members().forEach(member -> weights.put(member.node(), member.weight()));
  }

  /** Returns a node's share of sources and leads, in percent of a healthy node's. */
  int weight(NodeId node) {
    return weights.getOrDefault(node, Member.FULL_WEIGHT);
  }

  /** Returns a node's share of copies, in the same terms. */
  int copyWeight(NodeId node) {
    return weight(node) < SHEDS_COPIES ? SHEDS_COPIES : Member.FULL_WEIGHT;
  }

  /** Returns what leading a shard costs, in ordinary shards. */
  int cost(int shard) {
    return hotShards.getOrDefault(shard, 1);
  }

  /**
   * Changes a weight if the load calls for it, and returns why.
   *
   * @param calmNanos how long the generation has run, and so how settled the workers' figures are
   */
  Optional<String> review(Placement placement, long calmNanos) {
    List<NodeId> nodes = workers.up();
    if (calmNanos < RELIEVE_AFTER_NANOS || nodes.size() < 2) {
      return Optional.empty();
    }
    Comparator<NodeId> byBusy = Comparator.comparingDouble(this::busy);
    NodeId busiest = Collections.max(nodes, byBusy);
    if (busy(busiest) > SATURATED
        && busy(busiest) > othersBusy(nodes, busiest) + MARGIN
        && weight(busiest) > LEAST_WEIGHT) {
      reweigh(
          placement,
          busiest,
          Math.max(
              LEAST_WEIGHT, (int) (weight(busiest) * Math.min(0.6, othersBusy(nodes, busiest)))));
      return Optional.of(busiest + " cannot keep up");
    }
    Optional<NodeId> rested =
        nodes.stream()
            .filter(node ->
                weight(node) < Member.FULL_WEIGHT
                    && busy(node) < Math.max(othersBusy(nodes, node), SATURATED - MARGIN) - MARGIN)
            .min(byBusy)
            .filter(_ -> calmNanos > RESTORE_AFTER_NANOS);
    rested.ifPresent(node ->
        reweigh(
            placement, node, Math.min(Member.FULL_WEIGHT, weight(node) * 3 / 2 + LEAST_WEIGHT)));
    return rested.map(node -> node + " has room again");
  }

  private void reweigh(Placement placement, NodeId node, int weight) {
    weights.put(node, weight);
    hotShards.clear();
    for (NodeId member : placement.memberNodes()) {
      ToCoordinator.Work work = workers.work(member, placement.generation());
      if (work != null) {
        hotShards.putAll(work.hotShards());
      }
    }
  }

  private double busy(NodeId node) {
    return workers.status(node).strain().busy();
  }

  private double othersBusy(List<NodeId> nodes, NodeId but) {
    return nodes.stream()
        .filter(node -> !node.equals(but))
        .mapToDouble(this::busy)
        .average()
        .orElseThrow();
  }
}
