package io.tidemark.sql.bind.query;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.state.EventNotes;
import io.tidemark.plan.state.ViewError;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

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
      List<ViewError> earlier =
          view.inheritance() == null ? List.of() : view.inheritance().skipped();
      long lasting = earlier.stream().mapToLong(ViewError::rows).sum();
      for (ViewError error : earlier) {
        List<ColumnRef> values = binding.ids().next(table.types());
        LogicalNode example = new LogicalNode.Values(List.of(row(error)), values);
        branches.add(
            branch(
                view,
                error.rows() > 0
                    ? example
                    : LogicalNodes.cross(example, ifSomeAreUnlisted(view, lasting, binding.ids())),
                values));
      }
    }
    return branches.isEmpty()
        ? new LogicalNode.Values(List.of(), columns)
        : new LogicalNode.Union(branches, columns);
  }

  /**
   * Returns one row while a view skips more rows than its table lists, and otherwise none.
   *
   * @param lasting how many of the unlisted rows are never retracted, and so do not count
   */
  private static LogicalNode ifSomeAreUnlisted(Relation view, long lasting, ColumnIds ids) {
    Relation table = SkippedRows.of(view.id());
    ColumnRef listed = ids.next(SqlType.BIGINT);
    List<ColumnRef> failures = ids.next(SystemRelations.FAILURES.types());
    Expr known = new Expr.Call("+", List.of(listed, Exprs.bigint(lasting)), SqlType.BIGINT);
    return LogicalNodes.filter(
        LogicalNodes.cross(
            new LogicalNode.Scan(SystemRelations.FAILURES.id(), failures),
            new LogicalNode.Aggregate(
                new LogicalNode.Scan(table.id(), ids.next(table.types())),
                List.of(),
                Map.of(listed, LogicalNode.Aggregation.COUNT_ROWS))),
        List.of(
            Exprs.test("=", failures.getFirst(), text(view.name())),
            Exprs.test(
                ">",
                failures.get(Names.position(SystemRelations.FAILURES, "skipped_rows")),
                known)));
  }

  private static List<Expr> row(ViewError error) {
    String others =
        error.rows() == 0
            ? " (an example of the rows from before the replacement)"
            : error.rows() > 1 ? " (and in %d earlier rows)".formatted(error.rows() - 1) : "";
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
