package io.tidemark.dataflow.reuse;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.SeveredRows;
import io.tidemark.dataflow.rewrite.EagerAggregation;
import io.tidemark.dataflow.rewrite.KeptRows;
import io.tidemark.dataflow.rewrite.UniqueKeys;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import java.util.ArrayList;
import java.util.List;

/** Lists the forms that a plan can have been given to keep an earlier version's state. */
public record FittedPlans(Relation.View old, ViewGraphs graphs) {
  /** Returns a plan and forms of it that mean the same, over the stored plan's operators. */
  public List<Rel> of(Rel plan) {
    Rel stored = old.plan();
    // Only what the stored plan has severed can be severed in a form that is like it.
    ReusePruning pruning =
        new ReusePruning(
            Rels.scanned(plan),
            part -> SeveredRows.are(part) && SeveredRows.edge(part).atOrigin().retractable());
    List<PlanFitter.Fit> fits =
        new ArrayList<>(
            PlanFitter.fits(plan, stored, KeptRows.in(stored).toList(), pruning, false));
    fits.addAll(PlanFitter.withLeftSides(plan, stored, pruning));
    RightSides.fit(plan, stored, false, pruning).ifPresent(fits::add);
    if (SkippedRows.areKept(old)) {
      fits.addAll(addingUpFirst(plan, stored, pruning, false));
    }
    return fits.stream().map(PlanFitter.Fit::plan).toList();
  }

  /**
   * Spells out where the old version adds up before a join, since a view that skips would not do so
   * by itself.
   */
  List<PlanFitter.Fit> addingUpFirst(
      Rel plan, Rel oldPlan, ReusePruning pruning, boolean mustGuard) {
    return PlanFitter.fits(
        addingUpFirst(plan), addingUpFirst(oldPlan), List.of(), pruning, mustGuard);
  }

  private Rel addingUpFirst(Rel rel) {
    UniqueKeys unique =
        new UniqueKeys(
            id -> graphs.scan(id).traits().uniqueKey(),
            graphs.physical(old).optimizations().contains(Optimization.WIDENED_UNIQUE_KEYS));
    Rel top =
        rel instanceof Rel.Aggregate aggregate
            ? EagerAggregation.apply(aggregate, unique, old.defersErrors()).orElse(rel)
            : rel;
    return Rels.withInputs(top, top.inputs().stream().map(this::addingUpFirst).toList());
  }
}
