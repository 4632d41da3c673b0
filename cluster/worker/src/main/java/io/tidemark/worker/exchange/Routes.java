package io.tidemark.worker.exchange;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.schedule.StageReach;
import io.tidemark.protocol.Assignment;
import io.tidemark.types.NodeId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One member's part in moving each stage's output, under one assignment and one catalog. A stage
 * involves only the leaders of the shards that it works in or feeds. In a small cluster they are
 * one hop apart. With groups there are three: to the relay of the sender's group, to that of the
 * receiver's, and to the receiver. Rows take no other way, however many they are, so two groups
 * need at most two connections in each direction.
 */
public final class Routes {
  static final int NOBODY = -1;

  /** How many hops a stage's output takes at most, in both rounds. */
  static final int MOST_HOPS = 6;

  /** What a whole group may send in the first round of a stage. */
  private static final long RELAYED_BYTES = 8 << 20;

  private final Assignment assignment;
  private final NodeId self;
  private final Map<NodeId, RelayGroup> groups = new HashMap<>();
  private final Map<StageReach, List<Hop>> overflows = new HashMap<>();
  private final List<StageRoute> stages;
  private final BitSet informingAll = new BitSet();

  /** Positions among the members. */
  private final BitSet ownGroup = new BitSet();

  /**
   * This member's part in one hop. Either list may be empty.
   *
   * @param senders those that it hears from
   * @param receivers those that it sends to
   * @param receiverByShard positions among the receivers, or {@link #NOBODY}
   */
  record Hop(List<NodeId> senders, List<NodeId> receivers, int[] receiverByShard) {}

  private record StageRoute(boolean works, StageReach reach, int groupSenders, List<Hop> hops) {}

  public Routes(Assignment assignment, NodeId self, List<StageReach> reaches) {
    this.assignment = assignment;
    this.self = self;
    List<NodeId> nodes = assignment.memberNodes();
    Set<NodeId> members = new HashSet<>(nodes);
    List<List<NodeId>> seats = assignment.grid().groups();
    for (int number = 0; number < seats.size(); number++) {
      RelayGroup group = new RelayGroup(number, seats.get(number), members);
      seats.get(number).forEach(node -> groups.put(node, group));
    }
    IntStream.range(0, nodes.size()).filter(i -> isInOwnGroup(nodes.get(i))).forEach(ownGroup::set);
    Map<StageReach, StageRoute> found = new HashMap<>();
    stages = reaches.stream().map(reach -> found.computeIfAbsent(reach, this::route)).toList();
    BitSet informed = reaches.getFirst().fed();
    for (int stage = 1;
        stage < reaches.size() && reaches.get(stage).working().intersects(informed);
        stage++) {
      informed = reaches.get(stage).fed();
      informingAll.set(stage, informed.cardinality() == assignment.leaders().length);
    }
  }

  /**
   * Returns the last stage that this member can run in one go with a given one, because it neither
   * waits for anybody in between, nor has anything more to send.
   */
  public int lastStageWith(int first) {
    int stage = first;
    while (stage + 1 < stages.size()
        && !stages.get(stage + 1).works
        && hops(stage).stream().allMatch(hop -> hop.senders.isEmpty())) {
      stage++;
    }
    return stage;
  }

  int lastStage() {
    return stages.size() - 1;
  }

  /**
   * Returns whether a stage's barriers bring each member all that any has said of busy stages so
   * far, if only at second hand.
   */
  boolean informsAll(int stage) {
    return informingAll.get(stage);
  }

  List<Hop> hops(int stage) {
    return stages.get(stage).hops;
  }

  /** Returns the hops of a stage's {@link Round#OVERFLOW}. */
  List<Hop> overflowHops(int stage) {
    return overflows.computeIfAbsent(
        stages.get(stage).reach,
        reach -> relayed(leadersOf(reach.working()), leadersOf(reach.fed()), Round.OVERFLOW));
  }

  /**
   * Returns how many bytes this member may send in a stage's first round. Only a stage that feeds
   * all members can tell them of another. In any other, no relay carries more than the few
   * receivers get.
   *
   * @param readers the positions of the members that read partitions, which alone send in stage 0
   */
  long firstRoundBytes(int stage, BitSet readers) {
    StageRoute route = stages.get(stage);
    if (groups.isEmpty() || route.reach.fed().cardinality() < assignment.leaders().length) {
      return Long.MAX_VALUE;
    }
    return RELAYED_BYTES / Math.max(1, stage == 0 ? inOwnGroup(readers) : route.groupSenders);
  }

  private int inOwnGroup(BitSet positions) {
    BitSet both = (BitSet) positions.clone();
    both.and(ownGroup);
    return both.cardinality();
  }

  /** Returns whether a shard's leader waits for this member's output of a stage. */
  boolean leadsTo(int stage, int shard) {
    return stages.get(stage).works && stages.get(stage).reach.fed().get(shard);
  }

  Assignment assignment() {
    return assignment;
  }

  private StageRoute route(StageReach reach) {
    List<NodeId> senders = leadersOf(reach.working());
    List<NodeId> receivers = leadersOf(reach.fed());
    return new StageRoute(
        senders.contains(self),
        reach,
        (int) senders.stream().filter(this::isInOwnGroup).count(),
        groups.isEmpty() || senders.isEmpty() || receivers.isEmpty()
            ? List.of(allToAll(senders, receivers, leader -> leader))
            : relayed(senders, receivers, Round.FIRST));
  }

  private List<Hop> relayed(List<NodeId> senders, List<NodeId> receivers, Round round) {
    RelayGroup own = groupOf(self);
    List<RelayGroup> sending = senders.stream().map(this::groupOf).distinct().toList();
    List<RelayGroup> receiving = receivers.stream().map(this::groupOf).distinct().toList();
    List<RelayGroup> origins = receiving.contains(own) ? sending : List.of();
    List<RelayGroup> targets = sending.contains(own) ? receiving : List.of();
    return List.of(
        allToAll(
            senders.stream().filter(this::isInOwnGroup).toList(),
            targets.stream().map(to -> own.relayTo(to, round)).distinct().toList(),
            leader -> own.relayTo(groupOf(leader), round)),
        hop(
            origins.stream()
                .filter(from -> own.relayFrom(from, round).equals(self))
                .map(from -> from.relayTo(own, round))
                .toList(),
            targets.stream()
                .filter(to -> own.relayTo(to, round).equals(self))
                .map(to -> to.relayFrom(own, round))
                .toList(),
            leader -> groupOf(leader).relayFrom(own, round)),
        allToAll(
            origins.stream().map(from -> own.relayFrom(from, round)).distinct().toList(),
            receivers.stream().filter(this::isInOwnGroup).toList(),
            leader -> leader));
  }

  /** Returns this member's part in a hop on which each of some senders has each receiver. */
  private Hop allToAll(
      List<NodeId> senders, List<NodeId> receivers, UnaryOperator<NodeId> towards) {
    return hop(
        receivers.contains(self) ? senders : List.of(),
        senders.contains(self) ? receivers : List.of(),
        towards);
  }

  private Hop hop(List<NodeId> heard, List<NodeId> receivers, UnaryOperator<NodeId> towards) {
    if (receivers.isEmpty()) {
      return new Hop(heard, receivers, new int[0]);
    }
    Map<NodeId, Integer> positions = new HashMap<>();
    receivers.forEach(node -> positions.put(node, positions.size()));
    return new Hop(
        heard,
        receivers,
        IntStream.range(0, assignment.leaders().length)
            .map(shard -> positions.getOrDefault(towards.apply(assignment.leader(shard)), NOBODY))
            .toArray());
  }

  private List<NodeId> leadersOf(BitSet shards) {
    return shards.cardinality() == assignment.leaders().length
        ? assignment.memberNodes()
        : shards.stream().mapToObj(assignment::leader).distinct().toList();
  }

  private RelayGroup groupOf(NodeId member) {
    return requireNonNull(groups.get(member));
  }

  private boolean isInOwnGroup(NodeId member) {
    return !groups.isEmpty() && groupOf(member).equals(groupOf(self));
  }
}
