package io.tidemark.coordinator.state;

import io.tidemark.types.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What operators have asked for. The leader works towards it.
 *
 * @param departures the nodes that are to hold nothing
 * @param coordinators sorted, or empty while those of the cluster's creation are to stay
 */
public record Membership(SortedMap<NodeId, Departure> departures, List<NodeId> coordinators) {
  static final Membership UNCHANGED = new Membership(Collections.emptySortedMap(), List.of());

  /** How far a node is to go. */
  public enum Departure {
    DRAINED,
    REMOVED
  }

  /**
   * One command's effect.
   *
   * @param added nodes that are in service from now on
   * @param coordinators empty if they stay
   */
  public record Change(
      List<NodeId> added, SortedMap<NodeId, Departure> departures, List<NodeId> coordinators) {}

  public Membership with(Change change) {
    SortedMap<NodeId, Departure> next = new TreeMap<>(departures);
    change.added.forEach(next::remove);
    next.putAll(change.departures);
    return new Membership(next, change.coordinators.isEmpty() ? coordinators : change.coordinators);
  }

  public boolean isDeparting(NodeId node) {
    return departures.containsKey(node);
  }

  public boolean isRemoved(NodeId node) {
    return departures.get(node) == Departure.REMOVED;
  }
}
