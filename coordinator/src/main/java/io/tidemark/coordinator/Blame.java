package io.tidemark.coordinator;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.ToCoordinator.Wait;
import io.tidemark.types.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Finds the node that holds an overdue epoch back. */
final class Blame {
  private Blame() {}

  /**
   * Returns the culprit, or nothing if all are slow together and removing one would not help.
   *
   * @param stragglers the nodes that have not reported, each with those that it waits for
   * @param nodes how many nodes the commit needs
   * @param load how busy a node's lanes or disk have been lately
   */
  static Optional<NodeId> culprit(
      SortedMap<NodeId, Wait> stragglers, int nodes, ToDoubleFunction<NodeId> load) {
    List<NodeId> busy =
        stragglers.keySet().stream()
            .filter(node -> requireNonNull(stragglers.get(node)).nodes().isEmpty())
            .toList();
    if (!busy.isEmpty()) {
      return 2 * busy.size() <= nodes
          ? busy.stream().max(Comparator.comparingDouble(load))
          : Optional.empty();
    }
    // Everyone who is late waits for someone else, so messages are being lost. Those who are
    // further on only wait because of the first.
    int first = stragglers.values().stream().mapToInt(Wait::step).min().orElse(0);
    SortedMap<NodeId, Wait> stuck = new TreeMap<>(stragglers);
    stuck.values().removeIf(wait -> wait.step() > first);
    SortedMap<NodeId, Long> complaints =
        stuck.values().stream()
            .flatMap(wait -> wait.nodes().stream())
            .collect(
                Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
    // A node that hears from none of several others is more likely the one that is cut off.
    stuck.forEach(
        (node, awaited) -> complaints.merge(node, awaited.nodes().size() > 1 ? 2L : 0L, Long::sum));
    return complaints.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }
}
