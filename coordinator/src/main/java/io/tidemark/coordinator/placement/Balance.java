package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Gives less work to a node that cannot keep up while others can, whether it is slow or has a hot
 * shard, and gives the work back once it has room. A process that joins a busy cluster starts with
 * little too, since its code is not compiled yet. Each change costs a rollback, so changes are few.
 */
final class Balance {
  private static final double SATURATED = 0.9;

  /** How much less busy the others must be for a move to pay. */
  private static final double MARGIN = 0.15;

  /**
   * Any backlog saturates some node, and relieving that one only saturates the next. So a node is
   * relieved only if it keeps the others' load below this.
   */
  private static final double HELD_UP = 0.35;

  /** Below this load, even cold code keeps up. */
  private static final double IDLE = 0.25;

  private static final int LEAST_WEIGHT = 5;
  private static final int NEWCOMER_WEIGHT = 12;

  /** Relieved to below this weight, a node gives up copies too and not only their lead. */
  private static final int SHEDS_COPIES = 30;

  private static final long RELIEVE_AFTER_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long WARM_AFTER_NANOS = Duration.ofSeconds(8).toNanos();
  private static final long RESTORE_AFTER_NANOS = Duration.ofSeconds(30).toNanos();

  private final Workers workers;
  private final Map<NodeId, Standing> standings = new HashMap<>();
  private final Map<Integer, Integer> hotShards = new HashMap<>();

  private record Standing(long incarnation, int weight, boolean warming) {}

  Balance(Workers workers, Placement placement) {
    this.workers = workers;
    placement
        .members()
        .forEach(member ->
            standings.put(
                member.node(), new Standing(member.incarnation(), member.weight(), false)));
  }

  /** Returns the share of sources and leads of a node that is up, in percent of a full one. */
  int weight(NodeId node) {
    return workers.isUp(node) ? standing(node).weight : Member.FULL_WEIGHT;
  }

  /** Returns a node's share of copies, in the same terms. */
  int copyWeight(NodeId node) {
    return weight(node) < SHEDS_COPIES && !standing(node).warming
        ? SHEDS_COPIES
        : Member.FULL_WEIGHT;
  }

  /** Returns what leading a shard costs, in ordinary shards. */
  int cost(int shard) {
    return hotShards.getOrDefault(shard, 1);
  }

  /**
   * Lowers the weight of a member that cannot keep up, and returns which.
   *
   * @param generationNanos how long the generation has run, and so how settled the figures are
   */
  Optional<NodeId> relieve(Placement placement, long generationNanos) {
    Optional<NodeId> busiest =
        placement.memberNodes().stream()
            .filter(workers::isUp)
            .max(Comparator.comparingDouble(this::busy))
            .filter(node ->
                generationNanos > RELIEVE_AFTER_NANOS
                    && weight(node) > LEAST_WEIGHT
                    && !standing(node).warming)
            .filter(node -> busy(node) > SATURATED && othersBusy(node) < HELD_UP);
    busiest.ifPresent(node ->
        reweigh(placement, node, (int) (weight(node) * Math.min(0.6, othersBusy(node))), false));
    return busiest;
  }

  /** Raises the weight of a node that has room, and returns which. */
  Optional<NodeId> restore(Placement placement, long generationNanos) {
    for (NodeId node : workers.up()) {
      Standing standing = standing(node);
      boolean due =
          standing.warming
              ? generationNanos > WARM_AFTER_NANOS && placement.memberNodes().contains(node)
              : generationNanos > RESTORE_AFTER_NANOS;
      if (due
          && standing.weight < Member.FULL_WEIGHT
          && busy(node) < Math.max(othersBusy(node), SATURATED - MARGIN) - MARGIN) {
        reweigh(
            placement,
            node,
            standing.warming ? standing.weight * 3 : standing.weight * 3 / 2 + LEAST_WEIGHT,
            standing.warming);
        return Optional.of(node);
      }
    }
    return Optional.empty();
  }

  private Standing standing(NodeId node) {
    long incarnation = workers.status(node).incarnation();
    Standing known = standings.get(node);
    if (known == null || known.incarnation != incarnation) {
      boolean warming =
          workers.up().stream().anyMatch(other -> !other.equals(node) && busy(other) > IDLE);
      known = new Standing(incarnation, warming ? NEWCOMER_WEIGHT : Member.FULL_WEIGHT, warming);
      standings.put(node, known);
    }
    return known;
  }

  private void reweigh(Placement placement, NodeId node, int weight, boolean warming) {
    standings.put(
        node,
        new Standing(
            standing(node).incarnation,
            Math.clamp(weight, LEAST_WEIGHT, Member.FULL_WEIGHT),
            warming && weight < Member.FULL_WEIGHT));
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

  private double othersBusy(NodeId but) {
    return workers.up().stream()
        .filter(node -> !node.equals(but))
        .mapToDouble(this::busy)
        .average()
        .orElse(1);
  }
}
