package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.ZoneUses;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Defect;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the operators whose rows an earlier release computed with other time zone rules. Those
 * releases used the JDK's rules, so this JDK has to stand for theirs.
 */
final class ChangedZones {
  private ChangedZones() {}

  /** Judges an operator, except for the retractable rows whose rules release 0.3.0 has noted. */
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
        .filter(zone -> !ZoneUses.rulesOf(zone).equals(ZoneUses.jdkRulesOf(zone)))
        .findFirst()
        .map(zone ->
            new Defect(
                "an earlier release computed rows with other rules of " + zone, operator, null));
  }
}
