package io.tidemark.sql.bind.query;

import io.tidemark.plan.EventNotes;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SkippedRows;
import io.tidemark.plan.ViewError;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Binds {@code tidemark.skipped_rows}, which is the union of each skipping view's own table. */
final class SkippedRowsUnion {
  private SkippedRowsUnion() {}

  static LogicalNode of(List<ColumnRef> columns, Binding binding) {
    List<LogicalNode.Branch> branches = new ArrayList<>();
    for (Relation.View view : binding.catalog().views().filter(SkippedRows::areKept).toList()) {
      if (view.building()) {
        continue;
      }
      Relation table = SkippedRows.of(view.id());
      List<ColumnRef> own = binding.ids().next(table.types());
      branches.add(branch(view, new LogicalNode.Scan(table.id(), own), own));
      if (view.inheritance() != null && !view.inheritance().skipped().isEmpty()) {
        List<ColumnRef> earlier = binding.ids().next(table.types());
        List<List<Expr>> rows =
            view.inheritance().skipped().stream().map(SkippedRowsUnion::row).toList();
        branches.add(branch(view, new LogicalNode.Values(rows, earlier), earlier));
      }
    }
    return branches.isEmpty()
        ? new LogicalNode.Values(List.of(), columns)
        : new LogicalNode.Union(branches, columns);
  }

  private static List<Expr> row(ViewError error) {
    String others = error.rows() > 1 ? " (and in %d earlier rows)".formatted(error.rows() - 1) : "";
    return List.of(
        text(error.state().code()), text(error.message() + others), text(error.example()));
  }

  private static LogicalNode.Branch branch(
      Relation view, LogicalNode rows, List<ColumnRef> stored) {
    Expr row =
        new Expr.Call(
            "replace",
            List.of(stored.getLast(), text(EventNotes.MARK), text(" in ")),
            SqlType.TEXT);
    return new LogicalNode.Branch(
        rows, List.of(text(view.name()), stored.get(0), stored.get(1), row));
  }

  private static Expr text(String value) {
    return new Expr.Literal(value, SqlType.TEXT);
  }
}
