package io.tidemark.worker.exchange;

import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;

/**
 * One group's relays. In a stage's first round, one of them carries all rows. In the overflow
 * round, about twice the root of the group's size share them, each for some of the other groups.
 * More would carry less each, but every member has a connection to each.
 */
final class RelayGroup {
  private final int number;
  private final List<NodeId> seats;
  private final Set<NodeId> members;
  private final int width;

  RelayGroup(int number, List<NodeId> seats, Set<NodeId> members) {
    this.number = number;
    this.seats = seats;
    this.members = members;
    width = (int) Math.ceil(Math.sqrt(seats.size()));
  }

  /** Returns the member through which this group's rows for another leave. */
  NodeId relayTo(RelayGroup other, Round round) {
    return relay(round == Round.FIRST ? 0 : 2 * (other.number % width) + 1);
  }

  /** Returns the member through which another group's rows for this one arrive. */
  NodeId relayFrom(RelayGroup other, Round round) {
    return relay(round == Round.FIRST ? 0 : 2 * (other.number % width) + 2);
  }

  /**
   * Relays sit apart, since neighbours share a machine. They are counted from the last seat, since
   * the first usually relays the coordinators' messages.
   */
  private NodeId relay(int rank) {
    int seat = seats.size() - 1 - rank * seats.size() / (2 * width + 1);
    while (!members.contains(seats.get(seat))) {
      seat = Math.floorMod(seat - 1, seats.size());
    }
    return seats.get(seat);
  }
}
