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
 * receiver's, and to the receiver.
 */
public final class Routes {
  static final int NOBODY = -1;

  private final Assignment assignment;
  private final NodeId self;
  private final Map<NodeId, NodeId> relays = new HashMap<>();
  private final List<StageRoute> stages;
  private final BitSet informingAll = new BitSet();

  /**
   * This member's part in one hop. Either list may be empty.
   *
   * @param senders those that it hears from
   * @param receivers those that it sends to
   * @param receiverByShard positions among the receivers, or {@link #NOBODY}
   */
  record Hop(List<NodeId> senders, List<NodeId> receivers, int[] receiverByShard) {}

  private record StageRoute(boolean works, BitSet fed, List<Hop> hops) {}

  public Routes(Assignment assignment, NodeId self, List<StageReach> reaches) {
    this.assignment = assignment;
    this.self = self;
    Set<NodeId> members = new HashSet<>(assignment.memberNodes());
    for (List<NodeId> seats : assignment.grid().groups()) {
      // The first of a group usually relays the coordinators' messages.
      List<NodeId> present = seats.stream().filter(members::contains).toList();
      present.forEach(node -> relays.put(node, present.getLast()));
    }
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

  /** Returns whether a shard's leader waits for this member's output of a stage. */
  boolean leadsTo(int stage, int shard) {
    return stages.get(stage).works && stages.get(stage).fed.get(shard);
  }

  Assignment assignment() {
    return assignment;
  }

  private StageRoute route(StageReach reach) {
    List<NodeId> senders = leadersOf(reach.working());
    List<NodeId> receivers = leadersOf(reach.fed());
    return new StageRoute(
        senders.contains(self),
        reach.fed(),
        relays.isEmpty() || senders.isEmpty() || receivers.isEmpty()
            ? List.of(hop(senders, receivers, leader -> leader))
            : relayed(senders, receivers));
  }

  private List<Hop> relayed(List<NodeId> senders, List<NodeId> receivers) {
    NodeId relay = relayOf(self);
    return List.of(
        hop(behind(relay, senders), List.of(relay), _ -> relay),
        hop(relaysOf(senders), relaysOf(receivers), this::relayOf),
        hop(List.of(relay), behind(relay, receivers), leader -> leader));
  }

  /** Returns this member's part in a hop on which each of some senders has each receiver. */
  private Hop hop(List<NodeId> senders, List<NodeId> receivers, UnaryOperator<NodeId> towards) {
    List<NodeId> heard = receivers.contains(self) ? senders : List.of();
    if (!senders.contains(self)) {
      return new Hop(heard, List.of(), new int[0]);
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

  private NodeId relayOf(NodeId member) {
    return requireNonNull(relays.get(member));
  }

  private List<NodeId> relaysOf(List<NodeId> members) {
    return members.stream().map(this::relayOf).distinct().toList();
  }

  private List<NodeId> behind(NodeId relay, List<NodeId> members) {
    return members.stream().filter(member -> relayOf(member).equals(relay)).toList();
  }
}
