package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.runtime.codec.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the compiler has decided for a view: its operators, where their rows go, and their
 * tables. The catalog stores it, so a view runs the same way whatever later compilers would choose.
 *
 * @param operators each after those that it reads. The last one's table is the view's.
 * @param output turns the last operator's rows into the view's
 * @param optimizations those that the compiler was free to use
 */
@Stored("view-graph")
public record PhysicalGraph(
    List<Operator> operators, Pipeline output, Traits traits, List<Optimization> optimizations) {
  /**
   * A node, with what a later version of the view must know to keep it.
   *
   * @param beforeLayout an aggregate as it was before the nodes above it laid it out, if they did
   */
  public record Operator(
      OperatorTag tag,
      OperatorNode node,
      KeptState.Tables tables,
      @Nullable OperatorNode beforeLayout) {
    /** Returns the node with its keys in the plan's order. */
    public OperatorNode asWritten() {
      return beforeLayout == null ? node : beforeLayout;
    }
  }

  public List<OperatorNode> nodes() {
    return operators.stream().map(Operator::node).toList();
  }

  public OperatorNode asWritten(int position) {
    return operators.get(position).asWritten();
  }

  /** Returns the graph to run, with what only makes it faster and changes no state. */
  public ViewGraph running(Relation.View view) {
    // A view that skips lists a row once for each window in which it fails.
    boolean hasPanes = !SkippedRows.areKept(view);
    return new ViewGraph(
        view,
        nodes().stream()
            .map(node ->
                hasPanes && node instanceof OperatorNode.Grouping grouping
                    ? Panes.of(grouping)
                    : node)
            .toList(),
        output,
        traits,
        operators.stream().map(Operator::tag).toList());
  }
}
