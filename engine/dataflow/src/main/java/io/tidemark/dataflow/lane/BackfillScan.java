package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.Dataflow.Phase;
import io.tidemark.dataflow.budget.Priority;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.dataflow.runner.NodeRunner;
import io.tidemark.dataflow.runner.StoredRows;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.table.ScanOrder;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Feeds building views the stored rows of one relation in one shard, a bounded part in each epoch.
 * Between parts the shard stores the last key that a view has got, and the view hears only of
 * changes up to that key.
 */
record BackfillScan(
    Wiring wiring,
    TableId table,
    List<Route> routes,
    Dataflow.EpochContext epoch,
    int shard,
    ShardWriter state) {

  /** Lets the views listen that have any of the rows. */
  void tuneIn(WiredRoutes activeRoutes) {
    if (areAllLive()) {
      activeRoutes.tuneIn(routes, _ -> true);
      return;
    }
    SortedMap<RelationId, byte[]> unfinished = new TreeMap<>();
    for (RelationId view : viewsIn(Phase.CONTINUING)) {
      lastLoaded(view).ifPresent(key -> unfinished.put(view, key));
    }
    activeRoutes.tuneIn(
        routes,
        view ->
            switch (epoch.backfill().phase(view, shard)) {
              case WAITING, LOADING -> false;
              case CONTINUING, LIVE -> !unfinished.containsKey(view);
            });
    unfinished.forEach((view, last) -> {
      Comparator<byte[]> order = ScanOrder.of(table);
      activeRoutes.addPartial(activeRoutesOf(view), key -> order.compare(key, last) <= 0);
    });
  }

  /** Loads the next part for each view that lacks some, once the epoch's changes are stored. */
  void advance(Supplier<StoredRows> rows) {
    for (RelationId view : viewsIn(Phase.LOADING)) {
      load(view, rows.get(), null);
    }
    for (RelationId view : viewsIn(Phase.CONTINUING)) {
      lastLoaded(view).ifPresent(key -> load(view, rows.get(), key));
    }
  }

  private void load(RelationId view, StoredRows rows, byte @Nullable [] after) {
    RowCost cost = Route.costOf(routes.stream().filter(route -> route.view().equals(view)));
    TurnBudget budget = new TurnBudget(wiring.limits.scheduler(), view, Priority.BACKGROUND);
    // The rows may grow to twice their stored size on their way.
    budget.beginTurn(2 * wiring.limits.loadBytes());
    long maxBytes = Math.min(wiring.limits.loadBytes(), budget.available());
    long[] paidUpTo = {wiring.madeBytes()};
    BooleanSupplier pay =
        () -> {
          long due = Math.max(0, wiring.madeBytes() - paidUpTo[0]);
          paidUpTo[0] += due;
          return budget.pay(due);
        };
    LongPredicate goesOn = storedBytes -> pay.getAsBoolean() && storedBytes < maxBytes;
    byte[] last = rows.load(state, after, maxBytes, cost, goesOn, activeRoutesOf(view));
    var _ = pay.getAsBoolean();
    if (after == null && last == null) {
      return;
    }
    BytesVector value = new BytesVector();
    if (last == null) {
      value.addNull();
    } else {
      value.add(last);
    }
    state.put(progressOf(view), progressKey(view), value);
    wiring.errors.addCondition(
        new WorkLeft.Loading(view, 0, (last == null ? 0 : 1) - (after == null ? 0 : 1)));
  }

  /** Returns which keys of a table a view has got after this epoch's part, or null if all. */
  static @Nullable Predicate<byte[]> loadedKeys(
      RelationId view, TableId table, NodeRunner.Turn turn) {
    return switch (turn.epoch().backfill().phase(view, turn.shard())) {
      case LIVE -> null;
      case WAITING -> _ -> false;
      case LOADING, CONTINUING ->
          lastLoaded(view, progressKey(table, ""), turn.state())
              .<Predicate<byte[]>>map(last -> key -> ScanOrder.of(table).compare(key, last) <= 0)
              .orElse(null);
    };
  }

  private Optional<byte[]> lastLoaded(RelationId view) {
    return lastLoaded(view, progressKey(view), state);
  }

  private static Optional<byte[]> lastLoaded(RelationId view, BytesVector key, ShardWriter state) {
    BytesVector value = new BytesVector();
    state.get(progressOf(view), key, value);
    return value.isNull(0) ? Optional.empty() : Optional.of(value.bytes(0));
  }

  private boolean areAllLive() {
    for (Route route : routes) {
      if (epoch.backfill().phase(route.view(), shard) != Phase.LIVE) {
        return false;
      }
    }
    return true;
  }

  private Set<RelationId> viewsIn(Phase phase) {
    Set<RelationId> views = new TreeSet<>();
    for (Route route : routes) {
      if (epoch.backfill().phase(route.view(), shard) == phase) {
        views.add(route.view());
      }
    }
    return views;
  }

  private WiredRoutes activeRoutesOf(RelationId view) {
    WiredRoutes activeRoutes = new WiredRoutes(wiring);
    activeRoutes.tuneIn(routes, view::equals);
    return activeRoutes;
  }

  private static TableId progressOf(RelationId view) {
    return new TableId(view, ViewGraph.LOAD_PROGRESS_PART, false);
  }

  /** A sink loads a table twice if both versions of its view show it. */
  private BytesVector progressKey(RelationId view) {
    boolean isReplaced =
        routes.stream().anyMatch(route -> route.view().equals(view) && route.carriesReplacedRows());
    return progressKey(table, isReplaced ? "replaced " : "");
  }

  private static BytesVector progressKey(TableId table, String prefix) {
    BytesVector key = new BytesVector();
    key.add(
        prefix
            + table.relation()
            + (table.part() == ViewGraph.STORED_PART ? "" : " " + table.part()));
    return key;
  }
}
