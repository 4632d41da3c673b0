package io.tidemark.plan.catalog;

import io.tidemark.plan.state.CatchUp;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The views and upsert sources that have lately been too much for an epoch.
 *
 * @param slowed those that take their input in small steps, as do the operators that feed them
 * @param halted those whose operators all leave their work waiting: upsert sources that have failed
 *     even so, and the inputs of blocked views
 * @param waiting for views that are being resumed, the held operators whose turn has not come
 * @param blocked the errors of the views that cannot even store their input
 * @param uncompiled those of them that workers cannot compile, or that fail even while halted
 * @param paced those that take only the input that they have time for, the most urgent first
 * @param busyShards in how many shards the last commit left work of a burst, or 0 if in none
 */
public record ThrottledViews(
    List<RelationId> slowed,
    List<RelationId> halted,
    SortedMap<RelationId, List<Integer>> waiting,
    List<RelationStatus> blocked,
    List<RelationId> uncompiled,
    List<CatchUp> paced,
    int busyShards) {
  private static final String LEFT_OUT = "it cannot be compiled";

  public static final ThrottledViews NONE =
      new ThrottledViews(
          List.of(), List.of(), Collections.emptySortedMap(), List.of(), List.of(), List.of(), 0);

  /**
   * Returns the same with the operators waiting that come after a held one which is still behind.
   * That one may yet delete the rows on which they have failed. It also counts the busy shards.
   */
  public ThrottledViews resumingInTurn(Catalog catalog, List<RelationStatus> errors) {
    SortedMap<RelationId, List<Integer>> later = new TreeMap<>();
    catalog
        .heldOperators()
        .forEach((view, held) ->
            errors.stream()
                .filter(error -> error.view().equals(view) && held.contains(error.operator()))
                .filter(error -> delaysABuild(error, catalog))
                .mapToInt(RelationStatus::operator)
                .min()
                .ifPresent(first ->
                    later.put(view, held.stream().filter(operator -> operator > first).toList())));
    return new ThrottledViews(
        slowed, halted, later, blocked, uncompiled, paced, busyShardsIn(errors));
  }

  /** Counts a shard once for each operator that has a burst in it. */
  private static int busyShardsIn(List<RelationStatus> errors) {
    return RelationStatus.all(WorkLeft.Bursting.class, errors)
        .mapToInt(burst -> (int) burst.shards())
        .sum();
  }

  private static boolean delaysABuild(RelationStatus error, Catalog catalog) {
    return catalog
        .views()
        .anyMatch(view ->
            view.building() && view.inheritance() != null && view.inheritance().isDelayedBy(error));
  }

  /** Returns whether an operator, counted from 1, has to leave its input waiting. */
  public boolean holds(RelationId view, int operator) {
    return halted.contains(view) || waiting.getOrDefault(view, List.of()).contains(operator);
  }

  /** Returns the same with some more views slowed. */
  public ThrottledViews slowing(Collection<RelationId> views) {
    return new ThrottledViews(
        Stream.concat(slowed.stream(), views.stream()).distinct().toList(),
        halted,
        waiting,
        blocked,
        uncompiled,
        paced,
        busyShards);
  }

  public ThrottledViews pacing(List<CatchUp> views) {
    return new ThrottledViews(slowed, halted, waiting, blocked, uncompiled, views, busyShards);
  }

  /** Returns for each paced view whether it {@linkplain CatchUp#stores stores} new input. */
  public Map<RelationId, Boolean> storing() {
    return paced.stream().collect(Collectors.toMap(CatchUp::view, CatchUp::stores));
  }

  /** Returns a catalog as workers run it: without the operators that they cannot compile. */
  public Catalog runnable(Catalog catalog) {
    Catalog rest = catalog;
    for (RelationId view : uncompiled) {
      Suspensions others = rest.suspending(view, LEFT_OUT).suspensions();
      rest =
          rest.next()
              .suspensions(others.leavingOut(view, LEFT_OUT))
              .version(catalog.version())
              .build();
    }
    return rest;
  }
}
