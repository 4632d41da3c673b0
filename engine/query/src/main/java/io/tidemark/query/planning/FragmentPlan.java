package io.tidemark.query.planning;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.query.operator.Grouper;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.read.Fragment;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The operators with which a worker runs a {@link Fragment}. It makes no choices. */
public final class FragmentPlan {
  private final Rel plan;
  private final BitSet needed;
  private final StoredLayout layout;
  private final BitSet storedColumns;
  private final Catalog catalog;

  public FragmentPlan(Fragment fragment) {
    plan = fragment.plan();
    needed = Steps.with(new BitSet(), fragment.columns());
    catalog = fragment.catalog();
    Rel bottom = ShardJoins.belowJoins(plan);
    BitSet columns = ShardJoins.chainColumns(plan, needed);
    while (bottom instanceof Rel.Unary unary) {
      columns = Steps.inputColumns(unary, columns);
      bottom = unary.input();
    }
    layout = StoredLayouts.of(fragment.catalog(), ((Rel.Scan) bottom).relation());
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
    return ScanChain.storedConditions(ShardJoins.belowJoins(plan));
  }

  /** Plans the operators above the one that reads a page's stored rows. */
  public RowSource.Factory over(RowSource page) {
    Function<Shape, RowSource.Factory> source = shape -> Steps.stored(layout, shape, _ -> page);
    ShardJoins joins = new ShardJoins(new Layouts(catalog));
    BiFunction<Rel, BitSet, RowSource.Factory> chain =
        (rel, read) -> Steps.chain(rel, read, source);
    Function<Rel.Unary, RowSource.Factory> inputOf =
        top -> joins.plan(top.input(), Steps.inputColumns(top, needed), chain);
    return switch (plan) {
      case Rel.Aggregate top -> Steps.group(top, Grouper.Role.PARTIAL, inputOf.apply(top));
      case Rel.Sort top -> Steps.leadingRows(top, needed, inputOf.apply(top));
      default -> joins.plan(plan, needed, chain);
    };
  }
}
