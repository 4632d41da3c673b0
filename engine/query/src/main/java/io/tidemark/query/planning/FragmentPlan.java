package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.query.operator.Grouper;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.read.Fragment;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** The operators with which a worker runs a {@link Fragment}. It makes no choices. */
public final class FragmentPlan {
  private final Rel plan;
  private final BitSet needed;
  private final StoredLayout layout;
  private final BitSet storedColumns;

  public FragmentPlan(Fragment fragment) {
    plan = fragment.plan();
    needed = Steps.with(new BitSet(), fragment.columns());
    Rel bottom = plan;
    BitSet columns = needed;
    while (bottom instanceof Rel.Unary unary) {
      columns = Steps.inputColumns(unary, columns);
      bottom = unary.input();
    }
    layout = StoredLayout.of(fragment.catalog(), ((Rel.Scan) bottom).relation());
    storedColumns = columns;
  }

  public StoredLayout layout() {
    return layout;
  }

  /** Returns the stored columns that must be decoded. */
  public BitSet storedColumns() {
    return storedColumns;
  }

  /** Returns the conditions that filter the stored rows directly. */
  public List<Expr> storedConditions() {
    return ScanChain.storedConditions(plan);
  }

  /** Plans the operators above the one that reads a page's stored rows. */
  public RowSource.Factory over(RowSource page) {
    Function<Shape, RowSource.Factory> source = shape -> Steps.stored(layout, shape, _ -> page);
    Function<Rel.Unary, RowSource.Factory> inputOf =
        top -> Steps.chain(top.input(), Steps.inputColumns(top, needed), source);
    return switch (plan) {
      case Rel.Aggregate top -> Steps.group(top, Grouper.Role.PARTIAL, inputOf.apply(top));
      case Rel.Sort top -> Steps.leadingRows(top, needed, inputOf.apply(top));
      default -> Steps.chain(plan, needed, source);
    };
  }
}
