package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which views of a catalog get their rows, directly or not, from which streams and tables. A stream
 * stands for all relations that it feeds, so they are held and aligned together.
 */
public final class SharedInputs {
  /** For each view: itself, and all that it reads. */
  private final Map<RelationId, Set<RelationId>> upstream = new HashMap<>();

  private final Map<RelationId, SortedSet<RelationId>> roots = new HashMap<>();
  private final Map<RelationId, List<RelationId>> readers = new HashMap<>();

  /** For each view, the roots of each of its inputs. */
  private final Map<RelationId, List<Set<RelationId>>> sides = new HashMap<>();

  SharedInputs(List<Relation> relations) {
    Map<RelationId, RelationId> streams = new HashMap<>();
    for (Relation relation : relations) {
      if (relation.stream() != null) {
        streams.put(relation.id(), relation.stream());
      } else if (relation instanceof Relation.View view) {
        Set<RelationId> all = new HashSet<>(Set.of(view.id()));
        SortedSet<RelationId> own = new TreeSet<>();
        List<Set<RelationId>> ofInputs = new ArrayList<>();
        for (RelationId input : new TreeSet<>(view.reads())) {
          all.addAll(upstream.getOrDefault(input, Set.of(input)));
          ofInputs.add(
              roots.containsKey(input)
                  ? rootsOf(input)
                  : Set.of(streams.getOrDefault(input, input)));
          own.addAll(ofInputs.getLast());
        }
        sides.put(view.id(), ofInputs);
        upstream.put(view.id(), all);
        roots.put(view.id(), own);
        if (!view.building()) {
          own.forEach(root -> readers.computeIfAbsent(root, _ -> new ArrayList<>()).add(view.id()));
        }
      }
    }
  }

  /** Returns the streams and tables under a view. */
  public SortedSet<RelationId> rootsOf(RelationId view) {
    return roots.getOrDefault(view, Collections.emptySortedSet());
  }

  /** Returns the published views and indexes over a stream or a table. */
  public List<RelationId> readersOf(RelationId root) {
    return readers.getOrDefault(root, List.of());
  }

  /** Returns the roots that one meets in a view itself, and not only in one of its inputs. */
  public SortedSet<RelationId> partnersIn(RelationId view, RelationId root) {
    return partnersAmong(sides.getOrDefault(view, List.of()), root);
  }

  /** Returns the roots that one meets where some inputs, with these roots, come together. */
  public static SortedSet<RelationId> partnersAmong(List<Set<RelationId>> all, RelationId root) {
    long carriers = all.stream().filter(side -> side.contains(root)).count();
    SortedSet<RelationId> partners = new TreeSet<>();
    all.stream().filter(side -> carriers > (side.contains(root) ? 1 : 0)).forEach(partners::addAll);
    partners.remove(root);
    return partners;
  }

  /** Returns whether a view is some relation, or lies over it. */
  public boolean needs(RelationId view, RelationId relation) {
    return upstream.getOrDefault(view, Set.of()).contains(relation);
  }

  /** Returns whether slowing a view's inputs would delay a view that does not need it. */
  boolean hasNeighbour(RelationId view) {
    return rootsOf(view).stream()
        .anyMatch(root -> readersOf(root).stream().anyMatch(other -> !needs(other, view)));
  }
}
