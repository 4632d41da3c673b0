package io.tidemark.sql.bind;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.logical.Extension;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.Column;
import java.util.List;

/**
 * A query's rows, and its outputs as expressions over them. A quoted literal or a parameter may
 * still have an open type, which a set operation or an INSERT settles.
 */
public record BoundQuery(LogicalNode node, List<OutputColumn> outputs) {
  public List<Expr> values() {
    return OutputColumn.values(outputs);
  }

  /** Gives outputs of an open type the type text. */
  public BoundQuery settled(Typing typing) {
    return new BoundQuery(
        node, OutputColumn.withValues(outputs, Expr.map(values(), typing::settle)));
  }

  /** Returns the same query with each output a column of its node. */
  public BoundQuery materialized(Binding binding) {
    Extension extension = new Extension(node, binding.ids());
    List<ColumnRef> columns = extension.columnsFor(settled(binding.typing()).values());
    return new BoundQuery(extension.node(), OutputColumn.withValues(outputs, columns));
  }

  /** Returns the outputs of a {@link #materialized} query. */
  public List<ColumnRef> columns() {
    return values().stream().map(ColumnRef.class::cast).toList();
  }

  public List<Column> description() {
    return outputs.stream().map(o -> new Column(o.name(), o.value().type())).toList();
  }
}
