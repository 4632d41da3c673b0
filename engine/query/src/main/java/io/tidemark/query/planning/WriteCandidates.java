package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.query.operator.Expressions;
import java.util.List;

/** Plans reads of the rows that a write may change. */
public final class WriteCandidates {
  private WriteCandidates() {}

  public static Rel.Scan all(Relation.Table table) {
    return new Rel.Scan(table.id(), table.types());
  }

  /** Returns the rows with the keys that a condition names, or all rows. It tests nothing else. */
  public static Rel byKey(Relation.Table table, Expr condition) {
    Rel.Scan scan = all(table);
    return KeyAccess.find(
            new ScanChain(new Rel.Filter(scan, condition), scan, StoredLayout.of(table), List.of()))
        .map(access -> Expressions.filtered(scan, access.keyConditions()))
        .orElse(scan);
  }
}
