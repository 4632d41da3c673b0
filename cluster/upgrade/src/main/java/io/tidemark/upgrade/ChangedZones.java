package io.tidemark.upgrade;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.ZoneUses;
import io.tidemark.plan.Defect;
import io.tidemark.plan.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the operators that would retract a row in other time zone rules than 0.1.0 or 0.2.0 added
 * it. Those releases used the JDK's rules and did not note them, so this JDK has to stand for
 * theirs. Operators that have run under 0.3.0 also go by their own notes.
 */
final class ChangedZones {
  private ChangedZones() {}

  /** Judges an operator by what its inputs and its join compute for a retraction. */
  static Optional<Defect> at(OperatorNode node, int operator, List<Expr> recomputed) {
    List<Expr> all = new ArrayList<>(recomputed);
    if (node instanceof OperatorNode.Expiring expiring
        && node.edges().stream().anyMatch(edge -> edge.atOrigin().retractable())) {
      expiring.rule().conditions().forEach(condition -> all.add(condition.clock()));
    }
    return ZoneUses.in(all).stream()
        .filter(zone -> !ZoneUses.rulesOf(zone).equals(ZoneUses.jdkRulesOf(zone)))
        .findFirst()
        .map(zone ->
            new Defect(
                "an earlier release computed rows with other rules of %s, so they cannot be taken back"
                    .formatted(zone),
                operator,
                null));
  }
}
