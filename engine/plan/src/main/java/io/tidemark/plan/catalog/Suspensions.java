package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The part of a {@link Catalog} that says which views and operators have been set aside. */
record Suspensions(
    SortedMap<RelationId, String> reasons,
    SortedMap<RelationId, List<Integer>> failed,
    SortedMap<RelationId, List<Integer>> held) {
  /** Suspends a view and those over it, without stopping any of their operators. */
  Suspensions spreading(Relation view, String reason, List<Relation> withDependents) {
    SortedMap<RelationId, String> allReasons = new TreeMap<>(reasons);
    SortedMap<RelationId, List<Integer>> allFailed = new TreeMap<>(failed);
    String inherited = "it reads \"%s\", which is suspended: %s".formatted(view.name(), reason);
    for (Relation each : withDependents) {
      if (each instanceof Relation.View
          && allReasons.putIfAbsent(each.id(), each.id().equals(view.id()) ? reason : inherited)
              == null) {
        allFailed.put(each.id(), List.of());
      }
    }
    return new Suspensions(allReasons, allFailed, held);
  }

  /** Stops all operators of some suspended views. */
  Suspensions stopping(List<Relation> views) {
    SortedMap<RelationId, List<Integer>> running = new TreeMap<>(failed);
    views.forEach(view -> running.remove(view.id()));
    return new Suspensions(reasons, running, held);
  }

  /**
   * Stops all operators of a relation of any kind. Only workers' catalogs have other than views.
   */
  Suspensions leavingOut(RelationId relation, String reason) {
    SortedMap<RelationId, String> all = new TreeMap<>(reasons);
    all.putIfAbsent(relation, reason);
    return new Suspensions(all, failed, held);
  }

  /** Stops one operator of a suspended view, unless all are stopped. */
  Suspensions failing(RelationId view, int operator) {
    return failed.containsKey(view)
        ? new Suspensions(reasons, plus(failed, view, operator), held)
        : this;
  }

  /** Has one operator of a suspended view keep its input for later. */
  Suspensions holding(RelationId view, int operator) {
    return new Suspensions(reasons, failed, plus(held, view, operator));
  }

  /** The catalog itself forgets the operators of views that are not suspended. */
  Suspensions without(Collection<RelationId> gone) {
    SortedMap<RelationId, String> left = new TreeMap<>(reasons);
    left.keySet().removeAll(gone);
    return new Suspensions(left, failed, held);
  }

  private static SortedMap<RelationId, List<Integer>> plus(
      SortedMap<RelationId, List<Integer>> operators, RelationId view, int operator) {
    SortedMap<RelationId, List<Integer>> all = new TreeMap<>(operators);
    all.put(
        view,
        Stream.concat(all.getOrDefault(view, List.of()).stream(), Stream.of(operator))
            .distinct()
            .toList());
    return all;
  }
}
