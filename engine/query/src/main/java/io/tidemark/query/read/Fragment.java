package io.tidemark.query.read;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.query.operator.Grouper;
import io.tidemark.query.operator.Shape;
import java.util.BitSet;
import java.util.List;

/**
 * The part of a query that runs next to the data, on one page at a time: filters and projections of
 * a scan, and joins that stay within its shard, perhaps under an aggregate, a sort or a top-N whose
 * result is partial.
 *
 * @param catalog just the relations that it reads, and those that they are made from
 * @param columns the plan's columns that are sent back; an aggregate sends its partial result
 * @param parameters those that the plan uses
 */
public record Fragment(
    Catalog catalog, Rel plan, List<Integer> columns, List<Expr.Parameter> parameters) {
  /** Returns whether the query yields nothing until all pages have been read. */
  boolean needsAllRows() {
    return plan instanceof Rel.Aggregate || plan instanceof Rel.Sort || plan instanceof Rel.TopN;
  }

  /** Returns the shape of the rows that are sent back. */
  public Shape shape() {
    if (plan instanceof Rel.Aggregate) {
      return Shape.whole(Grouper.PARTIAL_TYPES);
    }
    BitSet needed = new BitSet();
    columns.forEach(needed::set);
    return new Shape(plan.types(), needed);
  }
}
