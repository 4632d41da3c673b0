package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.reuse.FittedPlans;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Defect;
import io.tidemark.plan.Definition;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.sql.bind.statement.StoredTexts;
import io.tidemark.sql.optimize.PlanMeaning;
import io.tidemark.types.RelationId;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Finds what an earlier release has bound otherwise than this one does, whatever the reason. */
final class OutdatedPlans {
  private OutdatedPlans() {}

  static Optional<Defect> in(Relation.View view, Catalog catalog, ViewGraphs graphs) {
    if (view.isIndex() || view.isSink()) {
      return Optional.empty();
    }
    // A text that is refused now may have called the wrong overload, of another type.
    boolean differs =
        StoredTexts.planOf(view, catalog)
            .map(plan -> !meansTheSame(plan, view, catalog, graphs))
            .orElseGet(() -> callsFunction(view, catalog));
    return differs ? Optional.of(Defect.OTHER_MEANING) : Optional.empty();
  }

  private static boolean callsFunction(Relation relation, Catalog catalog) {
    return relation.dependencies().stream()
        .flatMap(id -> catalog.find(id).stream())
        .anyMatch(input ->
            input instanceof Relation.SqlFunction
                || (input instanceof Relation.PlainView && callsFunction(input, catalog)));
  }

  /**
   * Returns new definitions for the plain views and functions that have noted the wrong overloads.
   */
  static Map<RelationId, Definition.Repair> withOtherCalls(Catalog catalog) {
    Map<RelationId, Definition.Repair> repaired = new TreeMap<>();
    for (Relation relation : catalog.userRelations()) {
      if (relation instanceof Relation.Derived text && !(text instanceof Relation.View)) {
        StoredTexts.withOtherCalls(text, catalog)
            .ifPresent(fresh -> repaired.put(text.id(), fresh));
      }
    }
    return repaired;
  }

  private static boolean meansTheSame(
      Rel plan, Relation.View view, Catalog catalog, ViewGraphs graphs) {
    if (plan.equals(view.plan())) {
      return true;
    }
    PlanMeaning stored = PlanMeaning.of(view.plan(), catalog);
    return new FittedPlans(view, graphs)
        .of(plan).stream().anyMatch(form -> PlanMeaning.of(form, catalog).equals(stored));
  }
}
