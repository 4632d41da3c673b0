package io.tidemark.worker.exchange;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.schedule.StageReach;
import io.tidemark.protocol.Assignment;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * One member's part in moving each stage's output, under one assignment and one catalog. A stage
 * involves only the leaders of the shards that it works in or feeds, and only the members that read
 * partitions send in stage 0. In a small cluster they are one hop apart. With groups there are
 * three: to the relay of the sender's group, to that of the receiver's, and to the receiver. Rows
 * for a few receivers, such as a ranking's, skip the second relay, and the first too if they come
 * from few senders.
 */
public final class Routes {
  static final int NOBODY = -1;

  /** How many hops a stage's output takes at most, in both rounds. */
  static final int MOST_HOPS = 6;

  /** What a whole group may send in the first round of a stage. */
  static final long RELAYED_BYTES = 8 << 20;

  private final Assignment assignment;
  private final NodeId self;
  private final int position;
  private final long relayedBytes;
  private final BitSet readers;

  /** By position among the members, as all sets of members here. Empty without groups. */
  private final RelayGroup[] groups;

  private final BitSet ownGroup = new BitSet();
  private final Map<Ends, List<Hop>> overflows = new HashMap<>();
  private final List<StageRoute> stages = new ArrayList<>();
  private final BitSet informingAll = new BitSet();

  /**
   * This member's part in one hop. Either list may be empty.
   *
   * @param senders those that it hears from
   * @param receivers those that it sends to
   * @param leaders for each shard, the position of its leader among the members
   * @param receiverByLeader positions among the receivers, or {@link #NOBODY}
   */
  record Hop(List<NodeId> senders, List<NodeId> receivers, int[] leaders, int[] receiverByLeader) {}

  /** The members that send a stage's output, and those that get it. */
  private record Ends(BitSet senders, BitSet receivers) {}

  private record StageRoute(boolean works, StageReach reach, Ends ends, List<Hop> hops) {}

  /** Takes the positions of the members that read partitions. */
  public Routes(Assignment assignment, NodeId self, List<StageReach> reaches, BitSet readers) {
    this(assignment, self, reaches, readers, RELAYED_BYTES);
  }

  Routes(
      Assignment assignment,
      NodeId self,
      List<StageReach> reaches,
      BitSet readers,
      long relayedBytes) {
    this.readers = readers;
    this.assignment = assignment;
    this.relayedBytes = relayedBytes;
    this.self = self;
    Map<NodeId, Integer> positions = positionsOf(assignment.memberNodes());
    position = requireNonNull(positions.get(self));
    List<List<NodeId>> grid = assignment.grid().groups();
    groups = new RelayGroup[grid.isEmpty() ? 0 : positions.size()];
    for (int number = 0; number < grid.size(); number++) {
      BitSet present = new BitSet();
      grid.get(number).stream().map(positions::get).filter(Objects::nonNull).forEach(present::set);
      if (!present.isEmpty()) {
        RelayGroup group = new RelayGroup(number, grid.get(number), positions.keySet());
        present.stream().forEach(member -> groups[member] = group);
      }
      if (present.get(position)) {
        ownGroup.or(present);
      }
    }
    Map<Ends, List<Hop>> found = new HashMap<>();
    for (StageReach reach : reaches) {
      BitSet senders = stages.isEmpty() ? readers : leadersOf(reach.working());
      Ends ends = new Ends(senders, leadersOf(reach.fed()));
      stages.add(
          new StageRoute(
              senders.get(position), reach, ends, found.computeIfAbsent(ends, this::firstHops)));
    }
    BitSet informed = reaches.getFirst().fed();
    for (int stage = 1;
        stage < reaches.size() && reaches.get(stage).working().intersects(informed);
        stage++) {
      informed = reaches.get(stage).fed();
      informingAll.set(stage, informed.cardinality() == assignment.leaders().length);
    }
  }

  public BitSet readers() {
    return readers;
  }

  /**
   * Returns the first stage from a given one on after which this member sends or waits for
   * anything, or else the last. Once the given one has its input here, so have all up to that.
   */
  public int nextExchange(int first) {
    int stage = first;
    while (stage + 1 < stages.size()
        && hops(stage).stream().allMatch(hop -> hop.senders.isEmpty() && hop.receivers.isEmpty())) {
      stage++;
    }
    return stage;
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

  /** Returns the shards that have rows or state in some stage after a given one. */
  public BitSet workingAfter(int stage) {
    BitSet shards = new BitSet();
    stages.subList(stage + 1, stages.size()).forEach(later -> shards.or(later.reach.working()));
    return shards;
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
    return overflows.computeIfAbsent(stages.get(stage).ends, ends -> relayed(ends, Round.OVERFLOW));
  }

  /**
   * Returns how many bytes this member may send in a stage's first round. Only a stage that feeds
   * all members can tell them of another. In any other, no relay carries more than the few
   * receivers get.
   */
  long firstRoundBytes(int stage) {
    StageRoute route = stages.get(stage);
    if (groups.length == 0 || route.reach.fed().cardinality() < assignment.leaders().length) {
      return Long.MAX_VALUE;
    }
    BitSet senders = (BitSet) ownGroup.clone();
    senders.and(route.ends.senders);
    return relayedBytes / Math.max(1, senders.cardinality());
  }

  /** Returns whether a shard's leader waits for this member's output of a stage. */
  boolean leadsTo(int stage, int shard) {
    return stages.get(stage).works && stages.get(stage).reach.fed().get(shard);
  }

  private List<Hop> firstHops(Ends ends) {
    List<NodeId> receivers = nodesAt(ends.receivers);
    if (groups.length == 0
        || ends.senders.isEmpty()
        || receivers.isEmpty()
        || (areFew(ends.senders) && areFew(ends.receivers))) {
      return List.of(allToAll(nodesAt(ends.senders), receivers, this::nodeAt));
    }
    if (!areFew(ends.receivers)) {
      return relayed(ends, Round.FIRST);
    }
    NodeId ownRelay = groups[position].firstRelay();
    List<NodeId> relays = groupsOf(ends.senders).stream().map(RelayGroup::firstRelay).toList();
    return List.of(
        allToAll(inOwnGroup(ends.senders), List.of(ownRelay), _ -> ownRelay),
        allToAll(relays, receivers, this::nodeAt));
  }

  /** Returns whether connections to these members cost little more than one to each group. */
  private boolean areFew(BitSet members) {
    int count = members.cardinality();
    return count < groups.length && count <= 2 * assignment.grid().groups().size();
  }

  private List<Hop> relayed(Ends ends, Round round) {
    BitSet senders = ends.senders;
    BitSet receivers = ends.receivers;
    RelayGroup own = groups[position];
    List<RelayGroup> origins = receivers.intersects(ownGroup) ? groupsOf(senders) : List.of();
    List<RelayGroup> targets = senders.intersects(ownGroup) ? groupsOf(receivers) : List.of();
    return List.of(
        allToAll(
            inOwnGroup(senders),
            targets.stream().map(to -> own.relayTo(to, round)).distinct().toList(),
            leader -> own.relayTo(groups[leader], round)),
        hop(
            origins.stream()
                .filter(from -> own.relayFrom(from, round).equals(self))
                .map(from -> from.relayTo(own, round))
                .toList(),
            targets.stream()
                .filter(to -> own.relayTo(to, round).equals(self))
                .map(to -> to.relayFrom(own, round))
                .toList(),
            leader -> groups[leader].relayFrom(own, round)),
        allToAll(
            origins.stream().map(from -> own.relayFrom(from, round)).distinct().toList(),
            inOwnGroup(receivers),
            this::nodeAt));
  }

  /** Returns this member's part in a hop on which each of some senders has each receiver. */
  private Hop allToAll(List<NodeId> senders, List<NodeId> receivers, IntFunction<NodeId> towards) {
    return hop(
        receivers.contains(self) ? senders : List.of(),
        senders.contains(self) ? receivers : List.of(),
        towards);
  }

  private Hop hop(List<NodeId> heard, List<NodeId> receivers, IntFunction<NodeId> towards) {
    if (receivers.isEmpty()) {
      return new Hop(heard, receivers, assignment.leaders(), new int[0]);
    }
    Map<NodeId, Integer> positions = positionsOf(receivers);
    int[] byMember = new int[assignment.members().size()];
    if (receivers.size() > 1) {
      Arrays.setAll(byMember, leader -> positions.getOrDefault(towards.apply(leader), NOBODY));
    }
    return new Hop(heard, receivers, assignment.leaders(), byMember);
  }

  private static Map<NodeId, Integer> positionsOf(List<NodeId> nodes) {
    Map<NodeId, Integer> positions = HashMap.newHashMap(nodes.size());
    nodes.forEach(node -> positions.put(node, positions.size()));
    return positions;
  }

  private BitSet leadersOf(BitSet shards) {
    BitSet leaders = new BitSet();
    if (shards.cardinality() == assignment.leaders().length) {
      leaders.set(0, assignment.members().size());
    } else {
      shards.stream().forEach(shard -> leaders.set(assignment.leaders()[shard]));
    }
    return leaders;
  }

  private List<RelayGroup> groupsOf(BitSet members) {
    return members.stream().mapToObj(member -> groups[member]).distinct().toList();
  }

  private List<NodeId> inOwnGroup(BitSet members) {
    return ownGroup.stream().filter(members::get).mapToObj(this::nodeAt).toList();
  }

  private List<NodeId> nodesAt(BitSet members) {
    return members.stream().mapToObj(this::nodeAt).toList();
  }

  private NodeId nodeAt(int member) {
    return assignment.members().get(member).node();
  }
}
