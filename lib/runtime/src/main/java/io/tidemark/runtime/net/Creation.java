package io.tidemark.runtime.net;

import io.tidemark.types.NodeId;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a node knows about how its cluster was created. It tells two clusters apart that were given
 * the same id, such as one that was deleted and its successor, or a cluster and its restored copy.
 *
 * <p>The first coordinators are prepared without hearing from each other, so each draws a random
 * number of its own, and nodes collect these facts from whoever connects to them. Two nodes are of
 * different creations if they disagree on any fact. A leader has heard from a majority of the first
 * coordinators, so all nodes that have ever worked have one of those numbers in common.
 */
public record Creation(SortedMap<String, String> facts) {
  /** What a node knows that has started with an empty folder. */
  public static final Creation UNKNOWN = of(Map.of());

  private static final String FOUNDERS = "founders";
  private static final String BACKUP = "backup";
  private static final String NONE = "none";

  /** The creation of every cluster from before creations were recorded. */
  public static final Creation UNRECORDED = of(Map.of(FOUNDERS, "unrecorded", BACKUP, NONE));

  /** Returns what a node knows that has been filled from a backup. */
  public static Creation restoredFrom(long backupId) {
    return of(Map.of(BACKUP, Long.toHexString(backupId)));
  }

  /** Reads what {@link #toString} wrote. */
  public static Creation parse(String text) {
    SortedMap<String, String> facts = new TreeMap<>();
    for (String fact : text.split(",", -1)) {
      int colon = fact.indexOf(':');
      if (colon > 0) {
        facts.put(fact.substring(0, colon), fact.substring(colon + 1));
      }
    }
    return new Creation(facts);
  }

  /** Returns what one of a new cluster's first coordinators knows once it has drawn its number. */
  public Creation foundedBy(NodeId self, Collection<NodeId> founders, long random) {
    List<String> names = namesOf(founders);
    return with(
        of(
            Map.of(
                FOUNDERS,
                HexFormat.of().toHexDigits(names.hashCode()),
                BACKUP,
                facts.getOrDefault(BACKUP, NONE),
                numberOf(self, names),
                Long.toHexString(random))));
  }

  /**
   * Returns whether a coordinator with an empty folder must not draw a number: it has done so
   * before, or this creation has enough founders to have worked without it.
   */
  public boolean leavesNoPlaceFor(NodeId self, Collection<NodeId> founders) {
    List<String> names = namesOf(founders);
    long drawn = founders.stream().filter(node -> facts.containsKey(numberOf(node, names))).count();
    return isKnown()
        && (!HexFormat.of().toHexDigits(names.hashCode()).equals(facts.get(FOUNDERS))
            || !NONE.equals(facts.get(BACKUP))
            || facts.containsKey(numberOf(self, names))
            || drawn > names.size() / 2);
  }

  private static List<String> namesOf(Collection<NodeId> founders) {
    return founders.stream().map(NodeId::name).sorted().toList();
  }

  private static String numberOf(NodeId founder, List<String> names) {
    return "founder" + names.indexOf(founder.name());
  }

  /** Returns whether the node belongs to a creation yet. */
  boolean isKnown() {
    return facts.containsKey(FOUNDERS);
  }

  boolean contradicts(Creation other) {
    return facts.entrySet().stream()
        .anyMatch(fact ->
            !other.facts.getOrDefault(fact.getKey(), fact.getValue()).equals(fact.getValue()));
  }

  /** Returns the facts of both. Where they differ, the other's count. */
  public Creation with(Creation other) {
    SortedMap<String, String> all = new TreeMap<>(facts);
    all.putAll(other.facts);
    return new Creation(all);
  }

  @Override
  public String toString() {
    return facts.entrySet().stream()
        .map(fact -> fact.getKey() + ":" + fact.getValue())
        .collect(Collectors.joining(","));
  }

  private static Creation of(Map<String, String> facts) {
    return new Creation(new TreeMap<>(facts));
  }
}
