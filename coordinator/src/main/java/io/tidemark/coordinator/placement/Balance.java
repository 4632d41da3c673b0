package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Gives less work to a node that cannot keep up while others can, whether its CPU or disk is slow
 * or it has a hot shard, and gives the work back once it has room. A process that joins a busy
 * cluster starts with little too, since its code is not compiled yet. Each change is a pause, so
 * changes are few.
 */
final class Balance {
  private static final double SATURATED = 0.8;

  /** How much less busy the others must be for a move to pay. */
  private static final double MARGIN = 0.15;

  /**
   * Any backlog saturates some node, and relieving that one only saturates the next. So a node is
   * relieved only if the others' load is below this share of its own, and only by that much.
   */
  private static final double HELD_UP = 0.5;

  /** Below this load, a node that warms up can take more. */
  private static final double ROOMY = 0.6;

  /** A node that would stay below this load with a full share need not be spared any of it. */
  private static final double LIGHT = 0.5;

  /** Below this load, even cold code keeps up. */
  private static final double COLD_KEEPS_UP = 0.08;

  /** Loads below this are too small to compare. */
  private static final double IDLE = 0.125;

  private static final int LEAST_WEIGHT = 5;
  private static final int NEWCOMER_WEIGHT = 12;
  private static final int WARMING_STEP = 3;
  private static final int NEARLY_FULL_WEIGHT = 85;
  private static final int SAMPLE = 16;

  /** Relieved to below this weight, a node gives up copies too and not only their lead. */
  private static final int SHEDS_COPIES = 40;

  private static final int FEWER_COPIES_WEIGHT = 30;

  private static final long RELIEVE_AFTER_NANOS = Duration.ofSeconds(7).toNanos();
  private static final long WARM_AFTER_NANOS = Duration.ofSeconds(8).toNanos();
  private static final long RESTORE_AFTER_NANOS = Duration.ofSeconds(30).toNanos();

  private final Clock clock;
  private final Workers workers;
  private final Map<NodeId, Standing> standings = new HashMap<>();
  private final Map<Integer, Integer> hotShards = new HashMap<>();
  private final Loads loads = new Loads();
  private final Levelling levelling = new Levelling();
  private final SlowDisks slowDisks;

  /** Keeps a node whose speed comes and goes from taking its copies back over and over. */
  private final Probation relieved;

  private boolean backlog;

  /** Since when each node that warms up has been a member with its present weight. */
  private final Map<NodeId, Long> warmingSinceNanos = new HashMap<>();

  private record Standing(long incarnation, int weight, boolean warming) {}

  /** A lowered weight is taken for a newcomer's until its node says otherwise. */
  Balance(Clock clock, Workers workers, Placement placement) {
    this.clock = clock;
    this.workers = workers;
    relieved = new Probation(clock, Duration.ofNanos(RESTORE_AFTER_NANOS), Duration.ofMinutes(8));
    slowDisks = new SlowDisks(clock, workers);
    placement
        .members()
        .forEach(member ->
            standings.put(
                member.node(),
                new Standing(
                    member.incarnation(), member.weight(), member.weight() < Member.FULL_WEIGHT)));
  }

  /** Returns the share of sources and leads of a node that is up, in percent of a full one. */
  int weight(NodeId node) {
    return workers.isUp(node) ? standing(node).weight : Member.FULL_WEIGHT;
  }

  /** Returns whether a node has yet to take its full share since it started. */
  boolean isWarming(NodeId node) {
    return workers.isUp(node) && standing(node).warming;
  }

  /** Returns a node's share of copies, in the same terms. */
  int copyWeight(NodeId node) {
    if (weight(node) >= SHEDS_COPIES || standing(node).warming) {
      return Member.FULL_WEIGHT;
    }
    return slowDisks.isSlow(node) ? LEAST_WEIGHT : FEWER_COPIES_WEIGHT;
  }

  /** Returns what leading a shard costs, in ordinary shards. */
  int cost(int shard) {
    return hotShards.getOrDefault(shard, 1);
  }

  /**
   * Lowers the weights of the members that hold the others up, and returns the worst of them.
   *
   * @param generationNanos how long the generation has run, and so how settled the figures are
   * @param trailing whether live events wait; if not, a busy node only spends spare time on a build
   */
  Optional<NodeId> relieve(Placement placement, long generationNanos, boolean trailing) {
    Map<NodeId, Double> sample = new LinkedHashMap<>();
    placement.memberNodes().stream()
        .filter(node -> workers.isUp(node) && !slowDisks.isSlow(node))
        .forEach(node -> sample.put(node, busy(node)));
    loads.observe(sample, this::weight, generationNanos);
    backlog = trailing;
    sample.keySet().removeIf(this::isWarming);
    List<NodeId> strained =
        sample.keySet().stream()
            .filter(node -> weight(node) > LEAST_WEIGHT)
            .filter(
                node -> loads.of(node) > SATURATED && loads.beside(node) < HELD_UP * loads.of(node))
            .toList();
    levelling.observe(sample, generationNanos, trailing);
    if (strained.isEmpty() || !trailing || generationNanos < RELIEVE_AFTER_NANOS) {
      return Optional.empty();
    }
    strained.forEach(
        node -> reweigh(node, (int) (weight(node) * loads.beside(node) / loads.of(node)), false));
    strained.forEach(node -> relieved.imposeOnce(node, standing(node).incarnation));
    rescale(sample.keySet());
    hotShards.clear();
    hotShards.putAll(reportedHot(placement));
    return strained.stream().max(Comparator.comparingDouble(loads::of));
  }

  /** Takes nearly all work from a member whose disk keeps live events waiting, and returns it. */
  Optional<NodeId> relieveDisk(Placement placement, boolean trailing) {
    Optional<NodeId> slow =
        slowDisks.find(
            placement.memberNodes().stream()
                .filter(node -> trailing && workers.isUp(node))
                .toList());
    slow.ifPresent(node -> reweigh(node, LEAST_WEIGHT, false));
    return slow;
  }

  /** Gives the members of a backlog weights that match their speeds, and says if any changed. */
  boolean level() {
    Map<NodeId, Integer> level = levelling.propose(this::weight, SHEDS_COPIES);
    boolean changed = false;
    for (Map.Entry<NodeId, Integer> each : level.entrySet()) {
      int old = weight(each.getKey());
      // A node with few copies seems faster than it is, and a backlog is no time to fetch more.
      int next = old < SHEDS_COPIES ? Math.min(each.getValue(), SHEDS_COPIES - 1) : each.getValue();
      if (next < old || (next > old && mayRise(each.getKey()))) {
        reweigh(each.getKey(), next, false);
        changed = true;
      }
    }
    return changed;
  }

  /** Raises the weights of nodes that have room, in a backlog only newcomers', and returns one. */
  Optional<NodeId> restore(Placement placement, long generationNanos) {
    Set<NodeId> members = Set.copyOf(placement.memberNodes());
    List<NodeId> raised = new ArrayList<>();
    for (NodeId node : workers.up()) {
      Standing standing = standing(node);
      double others = loads.beside(node);
      int weight = standing.weight;
      if (standing.warming) {
        boolean hasRoom = loads.of(node) < Math.max(others - MARGIN, ROOMY);
        if (members.contains(node) && hasWarmed(node, generationNanos) && hasRoom) {
          weight *= WARMING_STEP;
        }
      } else if (generationNanos > RESTORE_AFTER_NANOS && !backlog && mayRise(node)) {
        weight = levelWeight(standing.weight, loads.of(node), others);
      }
      if (standing.weight < Member.FULL_WEIGHT && weight > standing.weight) {
        reweigh(node, weight, standing.warming);
        raised.add(node);
      }
    }
    if (!raised.isEmpty()) {
      // Skew comes and goes in a healthy cluster too, so only a relief makes a shard count as hot.
      hotShards.keySet().retainAll(reportedHot(placement).keySet());
    }
    return raised.stream().findFirst();
  }

  /**
   * Returns the weight at which a relieved node would be as busy as the others, if that is worth a
   * change. Mere room is no reason: a node that is still slow would fall behind again.
   */
  static int levelWeight(int weight, double busy, double othersBusy) {
    double level = weight * Math.max(othersBusy, IDLE) / Math.max(busy, 0.01);
    boolean lightAtFull = weight >= SHEDS_COPIES && busy * Member.FULL_WEIGHT / weight < LIGHT;
    if (level >= NEARLY_FULL_WEIGHT || lightAtFull) {
      return Member.FULL_WEIGHT;
    }
    return level >= 1.5 * weight ? (int) level : weight;
  }

  /** Counts across generations, since a rolling restart starts one every few seconds. */
  private boolean hasWarmed(NodeId node, long generationNanos) {
    long sinceNanos = warmingSinceNanos.computeIfAbsent(node, _ -> clock.nanos() - generationNanos);
    return clock.nanos() - sinceNanos > WARM_AFTER_NANOS;
  }

  private Standing standing(NodeId node) {
    long incarnation = workers.status(node).incarnation();
    Standing known = standings.get(node);
    if (known == null || known.incarnation != incarnation) {
      // Every newcomer of a large cluster asks, so a few of the others stand for all.
      boolean warming =
          workers.known().stream()
              .filter(other ->
                  !other.equals(node) && standings.containsKey(other) && workers.isUp(other))
              .limit(SAMPLE)
              .anyMatch(other -> busy(other) > COLD_KEEPS_UP);
      known = new Standing(incarnation, warming ? NEWCOMER_WEIGHT : Member.FULL_WEIGHT, warming);
      standings.put(node, known);
      warmingSinceNanos.remove(node);
    } else if (known.warming && !workers.status(node).newcomer()) {
      known = new Standing(incarnation, known.weight, false);
      standings.put(node, known);
    }
    return known;
  }

  private boolean mayRise(NodeId node) {
    return !slowDisks.isSlow(node) && !relieved.applies(node, standing(node).incarnation);
  }

  /** Keeps the highest weight full, or reliefs in turn would make every node shed its copies. */
  private void rescale(Set<NodeId> nodes) {
    int highest = nodes.stream().mapToInt(this::weight).max().orElseThrow();
    nodes.forEach(node -> reweigh(node, weight(node) * Member.FULL_WEIGHT / highest, false));
  }

  private void reweigh(NodeId node, int weight, boolean warming) {
    warmingSinceNanos.remove(node);
    standings.put(
        node,
        new Standing(
            standing(node).incarnation,
            Math.clamp(weight, LEAST_WEIGHT, Member.FULL_WEIGHT),
            warming && weight < Member.FULL_WEIGHT));
  }

  private Map<Integer, Integer> reportedHot(Placement placement) {
    Map<Integer, Integer> hot = new HashMap<>();
    for (NodeId member : placement.memberNodes()) {
      ToCoordinator.Work work = workers.work(member, placement.generation());
      if (work != null) {
        hot.putAll(work.hotShards());
      }
    }
    return hot;
  }

  private double busy(NodeId node) {
    return workers.status(node).strain().busy();
  }
}
