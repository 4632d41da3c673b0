package io.tidemark.coordinator.epochs;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceReader.Backlog;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Cuts a backlog by record time. Sources that meet in a view may read only a window past the one
 * that is furthest behind, so that a replay does not run stock ahead of orders.
 */
final class SourceAlignment {
  private static final long MIN_WINDOW_MILLIS = 1000;
  private static final int EPOCHS_AHEAD = 2;

  private final SortedMap<RelationId, Cut> cuts = new TreeMap<>();
  private List<SortedSet<RelationId>> groups = List.of();
  private long groupedVersion = -1;

  /** One epoch's limit, and whether all readers had reached the one before it. */
  private record Cut(long horizonMillis, long windowMillis, boolean afterReached) {
    /**
     * Follows what two epochs take in, and does so smoothly: a horizon that jumps leaves readers
     * idle and then swamps them. Only one that keeps binding doubles, or a sparse year would take
     * long.
     */
    long nextWindow(long oldestMillis) {
      if (afterReached && isReached(oldestMillis)) {
        return 2 * windowMillis;
      }
      long covered = Math.clamp(oldestMillis - (horizonMillis - windowMillis), 0, windowMillis);
      return Math.max(MIN_WINDOW_MILLIS, (3 * windowMillis + EPOCHS_AHEAD * covered) / 4);
    }

    boolean isReached(long oldestMillis) {
      return oldestMillis > horizonMillis;
    }
  }

  /**
   * Returns each source's horizon for the next epoch.
   *
   * @param oldestUnreadMillis for the sources that can be read now; the others hold nobody back
   */
  Map<RelationId, Long> horizons(
      Catalog catalog, SortedMap<RelationId, Long> oldestUnreadMillis, long nowMillis) {
    Map<RelationId, Long> horizons = new HashMap<>();
    for (SortedSet<RelationId> group : groups(catalog)) {
      long oldest =
          group.stream()
              .mapToLong(id -> oldestUnreadMillis.getOrDefault(id, SourceReader.UNLIMITED))
              .min()
              .orElseThrow();
      long horizon = horizon(group.first(), oldest, nowMillis);
      group.forEach(id -> horizons.put(id, horizon));
    }
    return horizons;
  }

  private long horizon(RelationId group, long oldestMillis, long nowMillis) {
    if (oldestMillis == Backlog.UNKNOWN) {
      return Long.MIN_VALUE;
    }
    Cut last = cuts.remove(group);
    long window = last == null ? MIN_WINDOW_MILLIS : last.nextWindow(oldestMillis);
    if (oldestMillis >= nowMillis - window) {
      // Nobody is behind. A limit would only hold back producers whose clocks run fast.
      return SourceReader.UNLIMITED;
    }
    cuts.put(
        group,
        new Cut(oldestMillis + window, window, last != null && last.isReached(oldestMillis)));
    return oldestMillis + window;
  }

  /** Returns the sets of sources that published views tie together. */
  private List<SortedSet<RelationId>> groups(Catalog catalog) {
    if (catalog.version() != groupedVersion) {
      groupedVersion = catalog.version();
      Map<RelationId, RelationId> towardsFirst = new TreeMap<>();
      for (Relation.View view : catalog.views().filter(each -> !each.building()).toList()) {
        for (RelationId input : view.reads()) {
          RelationId one = first(towardsFirst, view.id());
          RelationId other = first(towardsFirst, input);
          towardsFirst.put(
              one.compareTo(other) > 0 ? one : other, one.compareTo(other) > 0 ? other : one);
        }
      }
      Map<RelationId, SortedSet<RelationId>> byFirst = new TreeMap<>();
      for (Relation.Source source : catalog.sources()) {
        if (catalog.hasPublishedReader(source.id())) {
          byFirst
              .computeIfAbsent(first(towardsFirst, source.id()), _ -> new TreeSet<>())
              .add(source.id());
        }
      }
      groups = List.copyOf(byFirst.values());
    }
    return groups;
  }

  private static RelationId first(Map<RelationId, RelationId> towardsFirst, RelationId member) {
    RelationId at = member;
    for (RelationId next = towardsFirst.get(at);
        next != null && !next.equals(at);
        next = towardsFirst.get(at)) {
      at = next;
    }
    return at;
  }
}
