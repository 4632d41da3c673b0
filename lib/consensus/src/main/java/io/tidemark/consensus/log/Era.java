package io.tidemark.consensus.log;

import io.tidemark.types.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * A stretch of the log with fixed voters. Each era is a Raft group of its own, and starts from the
 * state at the entry that ended the one before.
 *
 * @param voters sorted
 * @param seats of the voters, except in the first era, whose addresses the operator gives
 */
public record Era(
    int number, List<NodeId> voters, SortedMap<NodeId, Seat> seats, LogSnapshot start) {
  /** What a node knows that has never been a voter. */
  public static final Era NONE =
      new Era(0, List.of(), Collections.emptySortedMap(), LogSnapshot.NONE);

  /** Where a voter listens, and which run of it was alive before the era began. */
  public record Seat(String address, long run) {}

  public static Era first(List<NodeId> voters) {
    return new Era(1, voters, Collections.emptySortedMap(), LogSnapshot.NONE);
  }

  public Era next(SortedMap<NodeId, Seat> nextSeats, LogSnapshot state) {
    return new Era(number + 1, List.copyOf(nextSeats.keySet()), nextSeats, state);
  }

  /** Returns whether this run is older than the era, so that no earlier one took part in it. */
  public boolean isFounder(NodeId voter, long run) {
    Seat seat = seats.get(voter);
    return seat != null && seat.run == run;
  }
}
