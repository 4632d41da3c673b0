package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.reuse.FittedPlans;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.sql.bind.statement.StoredTexts;
import io.tidemark.sql.optimize.PlanMeaning;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Finds what an earlier release has bound otherwise than this one does, whatever the reason. */
final class OutdatedPlans {
  private final Catalog stored;

  /** For each build, the catalog in which it has taken effect. */
  private final Map<RelationId, Catalog> built = new HashMap<>();

  OutdatedPlans(Catalog stored) {
    this.stored = stored;
  }

  /** A text that is being built means the functions that are being added with it. */
  private Optional<Catalog> afterBuildOf(Relation text) {
    return stored
        .buildOf(text.id())
        .map(build ->
            built.computeIfAbsent(
                build.id(),
                id ->
                    Transactions.tryCommit(stored, id).orElseGet(() -> stored.publishing(build))));
  }

  Optional<Defect> in(Relation.View view, ViewGraphs graphs) {
    if (!view.isMaterialized()) {
      return Optional.empty();
    }
    Catalog catalog = afterBuildOf(view).orElse(stored);
    // A text that is refused now may have called the wrong overload, of another type.
    boolean differs =
        StoredTexts.planOf(view, catalog)
            .map(plan -> !meansTheSame(plan, view, catalog, graphs))
            .orElseGet(() -> callsFunction(view, catalog));
    return differs ? Optional.of(Defect.OTHER_MEANING) : Optional.empty();
  }

  /**
   * Judges a plain view or a function. An overload that fits better may be younger than the text,
   * which must then keep its choice, or may only have been replaced since.
   */
  Optional<Defect> inCallsOf(Relation.Derived text) {
    return Optional.of(Defect.OTHER_MEANING)
        .filter(_ -> StoredTexts.mayMeanOtherCalls(text, afterBuildOf(text).orElse(stored)));
  }

  /** Judges the names of columns after a schema, and of functions before {@code pg_catalog}. */
  Optional<Defect> inNamesOf(Relation relation) {
    return relation instanceof Relation.Derived text
            && !text.qualifiedName().isInSystemSchema()
            && !(text instanceof Relation.View view && !view.isMaterialized())
            && StoredTexts.hasMisreadName(text, afterBuildOf(text).orElse(stored))
        ? Optional.of(Defect.OTHER_MEANING)
        : Optional.empty();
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
    OutdatedPlans plans = new OutdatedPlans(catalog);
    for (Relation relation : catalog.userRelations()) {
      if (relation instanceof Relation.Derived text && !(text instanceof Relation.View)) {
        // Another overload can have another type, which the calls of later views then get.
        Catalog seen = plans.afterBuildOf(text).orElse(catalog);
        StoredTexts.withOtherCalls(
                text, repaired.isEmpty() ? seen : Definition.replaceAll(repaired, seen))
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
