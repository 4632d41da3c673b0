package io.tidemark.query.planning;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.operator.Expressions;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Plans reads of the rows that a write may change. */
public final class WriteCandidates {
  private static final Set<String> COMPARISONS = Set.of("=", "<", "<=", ">", ">=");

  private WriteCandidates() {}

  public static Rel.Scan all(Relation.Table table) {
    return new Rel.Scan(table.id(), table.types());
  }

  /** Returns the rows with the keys that a condition names or bounds. It tests nothing else. */
  public static Rel byKey(Relation.Table table, Expr condition) {
    Rel.Scan scan = all(table);
    Stream<Expr> named =
        KeyAccess.find(
                new ScanChain(
                    new Rel.Filter(scan, condition), scan, StoredLayouts.of(table), List.of()))
            .stream()
            .flatMap(access -> access.keyConditions().stream());
    Stream<Expr> bounds = condition.operands("and").filter(each -> boundsKey(each, table));
    return Expressions.filtered(scan, Stream.concat(named, bounds).distinct().toList());
  }

  /** Returns whether a condition does nothing but compare key columns with constants. */
  private static boolean boundsKey(Expr condition, Relation.Table table) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> operands, SqlType _))) {
      return false;
    }
    return (function.equals("and") || function.equals("or"))
        ? operands.stream().allMatch(each -> boundsKey(each, table))
        : COMPARISONS.contains(function)
            && operands.stream()
                .allMatch(each ->
                    Expressions.isConstant(each)
                        || KeySpans.storedColumn(each)
                            .filter(table.primaryKey()::contains)
                            .isPresent());
  }
}
