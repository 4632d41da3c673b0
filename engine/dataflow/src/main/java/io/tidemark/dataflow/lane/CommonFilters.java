package io.tidemark.dataflow.lane;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.ViewFailure;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.pipeline.SharedFilter;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.dataflow.scratch.ScratchBudget;
import io.tidemark.dataflow.scratch.ScratchPool;
import io.tidemark.plan.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the routes from one origin whose conditions begin alike. All lanes of a plan share it. */
final class CommonFilters {
  static final int NONE = -1;

  private final int[] byRoute;
  private final List<List<Expr>> terms = new ArrayList<>();
  private final List<ViewFailure.Culprit> owners = new ArrayList<>();

  /** A node of a trie: the routes whose conditions begin with the terms on the way to it. */
  private static final class Prefix {
    final Map<Expr, Prefix> longer = new HashMap<>();
    int routes;
    int number = NONE;
  }

  CommonFilters(StageSchedule schedule) {
    byRoute = new int[schedule.routes().size()];
    Arrays.fill(byRoute, NONE);
    schedule.routes().stream()
        // Rows that wait before their edge, or for a held operator, take it in other batches.
        .filter(route -> route.intake() == Route.Intake.AT_ONCE && !schedule.isHeld(route.task()))
        .filter(route ->
            route.edge().origin() instanceof Edge.Events
                || route.edge().origin() instanceof Edge.Stored)
        .collect(
            Collectors.groupingBy(
                route -> route.edge().origin(), LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(this::share);
  }

  /** Gives each route the longest beginning that it has in common with another. */
  private void share(List<Route> routes) {
    Prefix root = new Prefix();
    for (Route route : routes) {
      Prefix prefix = root;
      for (Expr term : SharedFilter.termsOf(route.edge().pipeline())) {
        prefix = prefix.longer.computeIfAbsent(term, _ -> new Prefix());
        prefix.routes++;
      }
    }
    for (Route route : routes) {
      Prefix prefix = root;
      List<Expr> common = new ArrayList<>();
      for (Expr term : SharedFilter.termsOf(route.edge().pipeline())) {
        Prefix next = requireNonNull(prefix.longer.get(term));
        if (next.routes < 2) {
          break;
        }
        common.add(term);
        prefix = next;
      }
      if (prefix.number == NONE && !common.isEmpty()) {
        prefix.number = terms.size();
        terms.add(common);
        owners.add(route.task().culprit());
      }
      byRoute[route.number()] = prefix.number;
    }
  }

  /** Returns the number of the filter that a route shares, or {@link #NONE}. */
  int numberOf(Route route) {
    return byRoute[route.number()];
  }

  int count() {
    return terms.size();
  }

  /** Returns the filters of one lane, by their numbers. */
  ScratchPool<SharedFilter> newPool(ScratchBudget budget) {
    return new ScratchPool<>(
        budget, owners, _ -> 1, number -> new SharedFilter(terms.get(number)), _ -> {});
  }
}
