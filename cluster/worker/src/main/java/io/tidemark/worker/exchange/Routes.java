package io.tidemark.worker.exchange;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.Assignment;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One member's ways to the shards' leaders, under one assignment. In a small cluster that is one
 * hop. In a cluster with groups, rows go along the sender's column to the leader's group, and then
 * within that group.
 */
public final class Routes {
  /** Fewer relays send fewer messages within their group, but each carries more rows. */
  private static final int SEATS_PER_RELAY = 4;

  private Routes() {}

  /**
   * This member's part in one hop.
   *
   * @param own where it sends
   * @param heard where it receives
   * @param receiverByShard positions among the receivers of its own hop
   */
  public record Hop(HopPeers own, List<HopPeers> heard, int[] receiverByShard) {}

  public static List<Hop> of(Assignment assignment, NodeId self) {
    if (assignment.grid().isDirect()) {
      HopPeers all = new HopPeers(assignment.memberNodes(), assignment.memberNodes(), null);
      return List.of(lastHop(assignment, all));
    }
    Set<NodeId> members = new HashSet<>(assignment.memberNodes());
    List<Group> groups =
        assignment.grid().groups().stream()
            .map(seats -> new Group(seats, seats.stream().filter(members::contains).toList()))
            .filter(group -> !group.present.isEmpty())
            .toList();
    List<NodeId> own =
        groups.stream().map(Group::present).filter(g -> g.contains(self)).findFirst().orElseThrow();
    return List.of(
        columnHop(assignment, groups, members, self),
        lastHop(assignment, new HopPeers(own, own, own.getLast())));
  }

  private record Group(List<NodeId> seats, List<NodeId> present) {
    /** Returns who takes in a column's rows: the holder of its seat, or else a stand-in. */
    NodeId relay(int column, Set<NodeId> members) {
      // Neighbours share a machine, so relays sit apart.
      for (int seat = column * SEATS_PER_RELAY + 1; ; seat++) {
        NodeId node = seats.get(seat % seats.size());
        if (members.contains(node)) {
          return node;
        }
      }
    }
  }

  private static Hop columnHop(
      Assignment assignment, List<Group> groups, Set<NodeId> members, NodeId self) {
    int smallest = groups.stream().mapToInt(group -> group.seats.size()).min().orElseThrow();
    int width = Math.max(2, smallest / SEATS_PER_RELAY);
    List<HopPeers> columns = new ArrayList<>();
    for (int i = 0; i < width; i++) {
      int column = i;
      List<NodeId> senders =
          groups.stream()
              .flatMap(group ->
                  IntStream.iterate(column, seat -> seat < group.seats.size(), seat -> seat + width)
                      .mapToObj(group.seats::get))
              .filter(members::contains)
              .toList();
      if (!senders.isEmpty()) {
        columns.add(
            new HopPeers(
                senders,
                groups.stream().map(group -> group.relay(column, members)).toList(),
                senders.get(column * senders.size() / width)));
      }
    }
    Map<NodeId, Integer> groupOf = new HashMap<>();
    for (int i = 0; i < groups.size(); i++) {
      for (NodeId node : groups.get(i).present) {
        groupOf.put(node, i);
      }
    }
    return new Hop(
        columns.stream()
            .filter(hopPeers -> hopPeers.senders().contains(self))
            .findAny()
            .orElseThrow(),
        columns.stream().filter(hopPeers -> hopPeers.receivers().contains(self)).toList(),
        byShard(assignment, leader -> requireNonNull(groupOf.get(leader))));
  }

  private static Hop lastHop(Assignment assignment, HopPeers hopPeers) {
    Map<NodeId, Integer> positions = new HashMap<>();
    hopPeers.receivers().forEach(node -> positions.put(node, positions.size()));
    return new Hop(
        hopPeers,
        List.of(hopPeers),
        byShard(assignment, leader -> positions.getOrDefault(leader, -1)));
  }

  private static int[] byShard(Assignment assignment, Function<NodeId, Integer> byLeader) {
    return IntStream.range(0, assignment.leaders().length)
        .map(shard -> byLeader.apply(assignment.leader(shard)))
        .toArray();
  }
}
