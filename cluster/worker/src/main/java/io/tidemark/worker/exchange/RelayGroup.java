package io.tidemark.worker.exchange;

import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * One group's relays. In a stage's first round, one of them carries all rows. In the overflow
 * round, about twice the root of the group's size share them, each for some of the other groups.
 * More would carry less each, but every member has a connection to each.
 */
final class RelayGroup {
  private final int number;
  private final int width;

  /** That of the first round, and then in turn one for leaving and one for arriving rows. */
  private final List<NodeId> relays;

  /** Takes a group of which some seat has a member. */
  RelayGroup(int number, List<NodeId> seats, Set<NodeId> members) {
    this.number = number;
    width = (int) Math.ceil(Math.sqrt(seats.size()));
    int count = 2 * width + 1;
    // Relays sit apart, since neighbours share a machine. They are counted from the last seat,
    // since the first usually relays the coordinators' messages.
    relays =
        IntStream.range(0, count)
            .mapToObj(
                rank -> memberNear(seats.size() - 1 - rank * seats.size() / count, seats, members))
            .toList();
  }

  /** Returns the member that carries all of the group's rows in a stage's first round. */
  NodeId firstRelay() {
    return relays.getFirst();
  }

  /** Returns the member through which this group's rows for another leave. */
  NodeId relayTo(RelayGroup other, Round round) {
    return relays.get(round == Round.FIRST ? 0 : 2 * (other.number % width) + 1);
  }

  /** Returns the member through which another group's rows for this one arrive. */
  NodeId relayFrom(RelayGroup other, Round round) {
    return relays.get(round == Round.FIRST ? 0 : 2 * (other.number % width) + 2);
  }

  private static NodeId memberNear(int wanted, List<NodeId> seats, Set<NodeId> members) {
    int seat = wanted;
    while (!members.contains(seats.get(seat))) {
      seat = Math.floorMod(seat - 1, seats.size());
    }
    return seats.get(seat);
  }
}
