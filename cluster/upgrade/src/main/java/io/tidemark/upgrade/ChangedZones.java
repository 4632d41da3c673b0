package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.ZoneUses;
import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the operators whose rows an earlier release computed with other time zone rules. Those
 * releases used the JDK's rules, so this JDK has to stand for theirs.
 */
final class ChangedZones {
  private ChangedZones() {}

  /** Returns whether an operator's rows depend on zones that its input may name. */
  static boolean mayReadZoneNames(OperatorNode node, Catalog catalog, ViewGraphs graphs) {
    return ChangedFunctions.partsOf(node, catalog, graphs).stream()
        .anyMatch(ChangedZones::areNamedByRows);
  }

  private static boolean areNamedByRows(ChangedFunctions.Part part) {
    return ExprTrees.nodes(part.expressions()).stream().anyMatch(ChangedZones::castsTextToInstant)
        || (ZoneUses.in(part.expressions()).contains(ZoneUses.ANY_ZONE)
            && hasChanged(ZoneUses.ANY_ZONE));
  }

  private static boolean hasChanged(String zone) {
    return !ZoneUses.rulesOf(zone).equals(ZoneUses.jdkRulesOf(zone));
  }

  private static boolean castsTextToInstant(Expr expr) {
    return ChangedFunctions.kindOf(expr) == SqlType.Kind.TIMESTAMPTZ
        && (expr instanceof Expr.Cast
            || (expr instanceof Expr.Call call
                && call.function().equals(Zoning.castName(call.type()))))
        && ChangedFunctions.TEXTS.contains(ChangedFunctions.kindOf(expr.children().getFirst()));
  }

  /**
   * Judges an operator's constant zones, except for the retractable rows whose rules release 0.3.0
   * has noted.
   */
  static Optional<Defect> at(
      OperatorNode node, int operator, Relation.View view, Catalog catalog, ViewGraphs graphs) {
    List<Expr> all =
        new ArrayList<>(ChangedFunctions.computed(node, catalog, graphs, /* retractable= */ false));
    if (view.isOfEarlierRelease()) {
      all.addAll(ChangedFunctions.recomputed(node, catalog, graphs));
    }
    if (node instanceof OperatorNode.Expiring expiring
        && (view.isOfEarlierRelease()
            || node.edges().stream().noneMatch(edge -> edge.atOrigin().retractable()))) {
      expiring.rule().conditions().forEach(condition -> all.add(condition.clock()));
    }
    return ZoneUses.in(all).stream()
        .filter(zone -> !zone.equals(ZoneUses.ANY_ZONE) && hasChanged(zone))
        .findFirst()
        .map(zone ->
            new Defect(
                "an earlier release computed rows with other rules of " + zone, operator, null));
  }
}
