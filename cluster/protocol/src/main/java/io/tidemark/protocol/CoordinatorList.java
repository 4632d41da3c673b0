package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The coordinators, with their addresses.
 *
 * @param era rises whenever they change. 0 marks a guess, with which nothing can be confirmed.
 */
public record CoordinatorList(int era, List<NodeId> coordinators, Map<NodeId, String> addresses) {
  public static CoordinatorList of(int era, SortedMap<NodeId, String> addresses) {
    return new CoordinatorList(era, List.copyOf(addresses.keySet()), addresses);
  }

  public int majority() {
    return coordinators.size() / 2 + 1;
  }
}
