package io.tidemark.coordinator;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the node that holds an overdue epoch back. */
final class Blame {
  private Blame() {}

  /**
   * Returns the culprit, or nothing if all are slow together and removing one would not help.
   *
   * @param stragglers the nodes that have not reported, each with those that it waits for
   * @param nodes how many nodes the commit needs
   */
  static Optional<NodeId> culprit(SortedMap<NodeId, List<NodeId>> stragglers, int nodes) {
    List<NodeId> busy =
        stragglers.keySet().stream()
            .filter(node -> requireNonNull(stragglers.get(node)).isEmpty())
            .toList();
    if (!busy.isEmpty()) {
      return 2 * busy.size() <= nodes ? Optional.of(busy.getFirst()) : Optional.empty();
    }
    // Everyone who is late waits for someone else, so messages are being lost.
    SortedMap<NodeId, Long> complaints =
        stragglers.values().stream()
            .flatMap(List::stream)
            .collect(
                Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
    // A node that hears from none of several others is more likely the one that is cut off.
    stragglers.forEach(
        (node, awaited) -> complaints.merge(node, awaited.size() > 1 ? 2L : 0L, Long::sum));
    return complaints.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }
}
