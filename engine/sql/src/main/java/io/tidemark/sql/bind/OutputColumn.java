package io.tidemark.sql.bind;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A named value of a query or a table. */
public record OutputColumn(String name, Expr value) {
  public static List<Expr> values(List<OutputColumn> outputs) {
    return outputs.stream().map(OutputColumn::value).toList();
  }

  /** Gives the outputs new values, in order. */
  public static List<OutputColumn> withValues(
      List<OutputColumn> outputs, List<? extends Expr> values) {
    return IntStream.range(0, outputs.size())
        .mapToObj(i -> new OutputColumn(outputs.get(i).name(), values.get(i)))
        .toList();
  }

  /** Applies a list of aliases, which may be shorter than the outputs. */
  public static List<OutputColumn> renamed(
      List<OutputColumn> outputs, List<String> names, String table) {
    if (names.size() > outputs.size()) {
      throw Errors.of(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified",
          table,
          outputs.size(),
          names.size());
    }
    List<OutputColumn> renamed = new ArrayList<>(outputs);
    for (int i = 0; i < names.size(); i++) {
      renamed.set(i, new OutputColumn(names.get(i), outputs.get(i).value()));
    }
    return renamed;
  }

  /** Returns one output for each column of a relation. */
  public static List<OutputColumn> of(Relation relation, List<ColumnRef> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new OutputColumn(relation.columns().get(i).name(), columns.get(i)))
        .toList();
  }
}
