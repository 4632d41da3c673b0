package io.tidemark.worker.epochs;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ViewFailure;
import io.tidemark.dataflow.budget.WorkClock;
import io.tidemark.dataflow.lane.DataflowPlan;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A catalog, compiled, with the instances of its dataflow. Each belongs to one lane. */
final class CompiledCatalog {
  private final Catalog catalog;
  private final Map<RelationId, Boolean> paced;
  private final int shards;
  private final DataflowPlan plan;

  // A lane reads the next epoch's events between the stages of this one, so it needs one of each.
  private final @Nullable Dataflow[] forSources;
  private final @Nullable Dataflow[] forStages;

  CompiledCatalog(
      Catalog catalog,
      Map<RelationId, Boolean> paced,
      int shards,
      int lanes,
      WorkClock clock,
      @Nullable CompiledCatalog earlier) {
    this.catalog = catalog;
    this.paced = paced;
    requireGraphs(catalog);
    this.shards = shards;
    DataflowPlan earlierPlan = earlier == null ? null : earlier.plan;
    plan = compiling(() -> DataflowPlan.of(catalog, shards, paced, clock, earlierPlan));
    this.forSources = new Dataflow[lanes];
    this.forStages = new Dataflow[lanes];
  }

  /** A view that was compiled here might not fit its state, and would then answer wrongly. */
  private static void requireGraphs(Catalog catalog) {
    for (Relation relation : catalog.userRelations()) {
      if (relation instanceof Relation.View view
          && view.graph() == null
          && catalog.runsOperatorsOf(view.id())) {
        throw ViewFailure.uncompiled(
            view.id(), new InvariantViolation("view %s has no stored graph".formatted(view.id())));
      }
    }
  }

  /** Blames what the making of the plan, or of a lane's dataflow, throws on one relation. */
  private <T> T compiling(Supplier<T> making) {
    try {
      return making.get();
    } catch (RuntimeException | StackOverflowError e) {
      throw ViewFailure.uncompiled(firstThatFails(), e);
    }
  }

  /** Finds by bisection the relation with which the catalog ceases to compile. */
  private RelationId firstThatFails() {
    List<Relation> relations = catalog.userRelations();
    int low = 0;
    int high = relations.size() - 1;
    while (low < high) {
      int middle = (low + high) / 2;
      try {
        var _ =
            DataflowPlan.of(catalog.upTo(middle + 1), shards, paced, WorkClock.STILL, null)
                .newDataflow();
        low = middle + 1;
      } catch (RuntimeException | StackOverflowError _) {
        high = middle;
      }
    }
    return relations.get(low).id();
  }

  /** Returns whether it can run an epoch with a catalog and some paced views. */
  boolean suits(Catalog other, Map<RelationId, Boolean> otherPaced) {
    return catalog.version() == other.version() && paced.equals(otherPaced);
  }

  Catalog catalog() {
    return catalog;
  }

  DataflowPlan plan() {
    return plan;
  }

  Dataflow forSources(int lane) {
    return instance(forSources, lane);
  }

  Dataflow forStages(int lane) {
    return instance(forStages, lane);
  }

  /** Returns what each view does with each shard under an epoch's plan. */
  Dataflow.Backfill backfill(EpochPlan epoch) {
    Map<RelationId, EpochPlan.Load> loads = new HashMap<>();
    catalog
        .views()
        .filter(Relation.View::building)
        .forEach(view -> loads.put(view.id(), new EpochPlan.Load(view.id(), 0, 0)));
    epoch.loads().forEach(load -> loads.put(load.view(), load));
    return (view, shard) -> {
      EpochPlan.Load load = loads.get(view);
      if (load == null) {
        return Dataflow.Phase.LIVE;
      }
      if (shard < load.from()) {
        return Dataflow.Phase.CONTINUING;
      }
      return shard < load.to() ? Dataflow.Phase.LOADING : Dataflow.Phase.WAITING;
    };
  }

  private Dataflow instance(@Nullable Dataflow[] instances, int lane) {
    Dataflow dataflow = instances[lane];
    if (dataflow == null) {
      dataflow = compiling(plan::newDataflow);
      instances[lane] = dataflow;
    }
    return dataflow;
  }
}
