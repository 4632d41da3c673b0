package io.tidemark.sql.bind.query;

import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Binds {@code tidemark.late_events}, which is the union of each source's own table. */
final class LateEventsUnion {
  private LateEventsUnion() {}

  static LogicalNode of(List<Expr.ColumnRef> columns, Binding binding) {
    List<LogicalNode.Branch> branches = new ArrayList<>();
    for (Relation.Source source : binding.catalog().sources()) {
      if (Watermark.isIn(source) && !source.building()) {
        Relation table = LateEvents.of(source.id());
        List<Expr.ColumnRef> own = binding.ids().next(table.types());
        List<Expr> values = new ArrayList<>(own);
        values.set(0, new Expr.Literal(source.name(), SqlType.TEXT));
        branches.add(new LogicalNode.Branch(new LogicalNode.Scan(table.id(), own), values));
      }
    }
    return branches.isEmpty()
        ? new LogicalNode.Values(List.of(), columns)
        : new LogicalNode.Union(branches, columns);
  }
}
