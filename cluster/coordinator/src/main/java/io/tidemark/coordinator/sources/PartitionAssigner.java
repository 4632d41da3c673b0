package io.tidemark.coordinator.sources;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.coordinator.placement.Probation;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which member reads each partition, so that the events that wait for a member match its
 * weight. Only the commit tells where a reader has stopped. So a partition that moves rests, with
 * no reader, until the last epoch in which it was read has committed. It outlives generations, so
 * that a recovery knows what each partition costs.
 */
public final class PartitionAssigner {
  /** Among so many members, about one a second is busier than the others by chance. */
  private static final int MEMBERS_PER_REVIEW = 6;

  private static final int MOST_REVIEWS_PER_MOVE = 10;

  private final SortedMap<RelationId, List<Partition>> sources = new TreeMap<>();
  private final Probation<Access> avoided;

  /** In an order that spreads ties over machines, and that every leader arrives at. */
  private Map<NodeId, Load> loads = Map.of();

  private List<Member> members = List.of();

  /** Whether no partition has been read in this generation, so that moving one costs nothing. */
  private boolean rewound;

  private int reviewsSinceMove = MOST_REVIEWS_PER_MOVE;

  private record Access(RelationId source, NodeId node) {}

  private static final class Partition {
    final RelationId source;
    @Nullable NodeId wanted;
    @Nullable NodeId reader;
    long lastReadEpoch;
    long end = -1;
    double arrivals;
    double cost = PlacementLimits.TRIVIAL_EVENTS;

    Partition(RelationId source) {
      this.source = source;
    }
  }

  private static final class Load {
    final Member member;
    final int position;
    final List<Partition> partitions = new ArrayList<>();
    final Map<RelationId, Double> costBySource = new HashMap<>();
    double cost;

    Load(Member member, int position) {
      this.member = member;
      this.position = position;
    }

    double level(double added) {
      return (cost + added) / member.weight();
    }

    double share(RelationId source) {
      return costBySource.getOrDefault(source, 0.0) / member.weight();
    }

    void add(Partition partition) {
      partition.wanted = member.node();
      partitions.add(partition);
      cost += partition.cost;
      costBySource.merge(partition.source, partition.cost, Double::sum);
    }

    void remove(Partition partition) {
      partitions.remove(partition);
      cost -= partition.cost;
      costBySource.merge(partition.source, -partition.cost, Double::sum);
    }
  }

  public PartitionAssigner(Clock clock) {
    avoided = new Probation<>(clock, PlacementLimits.REBUILD_AFTER);
  }

  /**
   * Tells a new leader what the partitions cost, by what they brought between two recent epochs.
   * Otherwise its first deal would treat a hot partition like any other.
   */
  public void inherit(ReadableEpochs history) {
    CommittedEpoch earlier = history.atFloor();
    CommittedEpoch latest = history.latest();
    Duration between = Duration.of(latest.timeMicros() - earlier.timeMicros(), ChronoUnit.MICROS);
    latest
        .sources()
        .forEach((source, progress) ->
            inherit(
                source,
                earlier.sources().getOrDefault(source, progress).offsets(),
                progress.offsets(),
                between));
  }

  void inherit(RelationId source, long[] earlier, long[] latest, Duration between) {
    List<Partition> partitions = partitionsOf(source, latest.length);
    double reviews = (double) Math.max(1, between.toMillis()) / PlacementLimits.REVIEW.toMillis();
    for (int i = 0; i < Math.min(earlier.length, latest.length); i++) {
      Partition partition = partitions.get(i);
      partition.arrivals =
          Math.max(0, latest[i] - earlier[i]) / reviews / (1 - PlacementLimits.ARRIVALS_FADING);
      partition.cost = PlacementLimits.TRIVIAL_EVENTS + partition.arrivals;
    }
  }

  /** Lets every partition have any reader at once, since all go back to the commit. */
  public void generationStarted() {
    partitions().forEach(partition -> partition.lastReadEpoch = 0);
    rewound = true;
  }

  /** Follows the members and the sources of the next epoch. */
  public void follow(List<Member> next, Collection<RelationId> kept) {
    if (sources.keySet().retainAll(kept) || !next.equals(members)) {
      members = next;
      recount();
    }
    if (rewound) {
      rewound = false;
      deal(partitions());
      move(partitions().count());
    }
  }

  /**
   * Returns an epoch's {@linkplain EpochPlan.Feed#readers readers} of a source.
   *
   * @param committedEpoch the epoch whose offsets the plan gives to new readers
   */
  public int[] assign(RelationId source, int count, long epoch, long committedEpoch) {
    List<Partition> partitions = partitionsOf(source, count);
    deal(partitions.stream());
    int[] readers = new int[count];
    for (int i = 0; i < count; i++) {
      Partition partition = partitions.get(i);
      NodeId wanted = requireNonNull(partition.wanted);
      boolean reads = wanted.equals(partition.reader) || partition.lastReadEpoch <= committedEpoch;
      partition.reader = reads ? wanted : null;
      partition.lastReadEpoch = reads ? epoch : partition.lastReadEpoch;
      readers[i] = reads ? requireNonNull(loads.get(wanted)).position : EpochPlan.Feed.NOBODY;
    }
    return readers;
  }

  /** Returns whether a partition waits for the next plan to give it its reader. */
  public boolean anyRests() {
    return partitions().anyMatch(partition -> partition.reader == null);
  }

  /** Takes a source's partitions from a member that cannot read them, for a while. */
  public void avoid(RelationId source, NodeId node) {
    avoided.impose(new Access(source, node));
    recount();
  }

  /**
   * Notes how much work waits in each partition of a source, once for each review.
   *
   * @param ends where the partitions end
   * @param starts where each of the source's readers, live or replaying, stands
   */
  public void weigh(RelationId source, long[] ends, List<long[]> starts) {
    List<Partition> partitions = sources.getOrDefault(source, List.of());
    for (int i = 0; i < Math.min(ends.length, partitions.size()); i++) {
      Partition partition = partitions.get(i);
      // What a reader takes in would make a slow one look lightly loaded.
      partition.arrivals =
          PlacementLimits.ARRIVALS_FADING * partition.arrivals
              + (partition.end < 0 ? 0 : Math.max(0, ends[i] - partition.end));
      partition.end = ends[i];
      partition.cost = PlacementLimits.TRIVIAL_EVENTS + (starts.isEmpty() ? 0 : partition.arrivals);
      for (long[] offsets : starts) {
        partition.cost += i < offsets.length ? Math.max(0, ends[i] - offsets[i]) : 0;
      }
    }
  }

  /**
   * Moves a few partitions from the fullest members to the emptiest, once for each review.
   *
   * @param stopsAll whether all partitions wait for one that rests, as when epochs end on cuts.
   *     Many members then save their moves up, or they would seldom read at all.
   */
  public void level(boolean stopsAll) {
    int reviews =
        stopsAll ? Math.clamp(members.size() / MEMBERS_PER_REVIEW, 1, MOST_REVIEWS_PER_MOVE) : 1;
    reviewsSinceMove = Math.min(reviewsSinceMove + 1, MOST_REVIEWS_PER_MOVE);
    if (reviewsSinceMove >= reviews
        && move(Math.ceilDiv(reviews * partitions().count(), PlacementLimits.MOVED_ONE_IN))) {
      reviewsSinceMove = 0;
    }
  }

  /** Returns whether any partition has moved. */
  private boolean move(long mostMoves) {
    recount();
    double fairCost = loads.values().stream().mapToDouble(load -> load.cost).average().orElse(0);
    Queue<Load> givers = new PriorityQueue<>(Comparator.comparingDouble(load -> -load.level(0)));
    givers.addAll(loads.values());
    // Searching a thousand members for each partition would hold the leader up.
    Map<RelationId, Load> takers = new HashMap<>();
    long movesLeft = mostMoves;
    while (movesLeft > 0 && !givers.isEmpty()) {
      Load from = givers.remove();
      if (relieve(from, fairCost, takers)) {
        movesLeft--;
        takers.clear();
        givers.add(from);
      }
    }
    return movesLeft < mostMoves;
  }

  /** Returns how many partitions a member reads, or is about to. */
  public int countOf(NodeId node) {
    Load load = loads.get(node);
    return load == null ? 0 : load.partitions.size();
  }

  private List<Partition> partitionsOf(RelationId source, int count) {
    List<Partition> partitions = sources.computeIfAbsent(source, _ -> new ArrayList<>());
    while (partitions.size() < count) {
      partitions.add(new Partition(source));
    }
    return partitions;
  }

  /** Finds a member for each partition that has none, the costliest first. */
  private void deal(Stream<Partition> partitions) {
    partitions
        .filter(partition -> partition.wanted == null)
        .sorted(Comparator.comparingDouble(partition -> -partition.cost))
        .forEachOrdered(partition -> emptiest(partition).add(partition));
  }

  private boolean relieve(Load from, double fairCost, Map<RelationId, Load> takers) {
    Partition best = null;
    Load bestTo = from;
    double bestExcess = Double.NEGATIVE_INFINITY;
    Partition hottest =
        from.partitions.stream().max(Comparator.comparingDouble(each -> each.cost)).orElse(null);
    for (Partition partition : from.partitions) {
      // A hot partition fills any member, and would be passed round and round. Its member gives
      // up its other work first, other hot partitions included.
      if (partition.equals(hottest)
          && partition.cost > fairCost
          && from.member.weight() > PlacementLimits.WEIGHT_STEP) {
        continue;
      }
      Load to = takers.computeIfAbsent(partition.source, _ -> emptiest(partition));
      if (from.level(0) > PlacementLimits.UNEQUAL * to.level(0)
          && to.level(partition.cost) < from.level(-partition.cost / 2)) {
        double excess = from.share(partition.source) - to.share(partition.source);
        if (excess > bestExcess) {
          best = partition;
          bestTo = to;
          bestExcess = excess;
        }
      }
    }
    if (best != null) {
      from.remove(best);
      bestTo.add(best);
    }
    return best != null;
  }

  /** Prefers members that can read the source. If none can, the fault lies elsewhere. */
  private Load emptiest(Partition partition) {
    return loads.values().stream()
        .min(
            Comparator.<Load, Boolean>comparing(load -> isAvoided(partition, load))
                .thenComparingDouble(load -> load.level(partition.cost)))
        .orElseThrow();
  }

  private boolean isAvoided(Partition partition, Load load) {
    return avoided.applies(new Access(partition.source, load.member.node()));
  }

  private void recount() {
    List<Load> all = new ArrayList<>();
    members.forEach(member -> all.add(new Load(member, all.size())));
    Map<NodeId, Long> ranks = new HashMap<>();
    members.forEach(member ->
        ranks.put(member.node(), new SplittableRandom(member.node().name().hashCode()).nextLong()));
    all.sort(Comparator.comparing(load -> requireNonNull(ranks.get(load.member.node()))));
    loads = new LinkedHashMap<>();
    all.forEach(load -> loads.put(load.member.node(), load));
    partitions()
        .forEach(partition -> {
          Load load = loads.get(partition.wanted);
          if (load == null
              || (isAvoided(partition, load) && !isAvoided(partition, emptiest(partition)))) {
            partition.wanted = null;
          } else {
            load.add(partition);
          }
        });
  }

  private Stream<Partition> partitions() {
    return sources.values().stream().flatMap(List::stream);
  }
}
