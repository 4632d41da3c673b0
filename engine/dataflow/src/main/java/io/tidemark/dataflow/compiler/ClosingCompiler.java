package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Finality;
import io.tidemark.dataflow.graph.Freeing;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.types.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compiles {@code EMIT ON WINDOW CLOSE}. The query runs as any other, and its last operators' rows
 * are held back until they are final. Its filters and formulas come after that, so none fails on a
 * row that is still open.
 */
record ClosingCompiler(ViewCompiler compiler, Finalities finalities) {
  /** Returns the rows as the view emits them. */
  List<Edge> emitted(List<Edge> rows) {
    if (!ViewOptions.emitOnClose(finalities.view().options())) {
      return rows;
    }
    Map<Edge.Origin, Edge> closed = new HashMap<>();
    return rows.stream()
        .map(edge ->
            closed
                .computeIfAbsent(
                    edge.origin(),
                    _ -> closed(edge.with(own -> Pipeline.identity(own.inputTypes()))))
                .with(_ -> edge.pipeline()))
        .toList();
  }

  private Edge closed(Edge rows) {
    if (isClosed(rows)) {
      return rows;
    }
    Finality finality =
        rows.origin() instanceof Edge.Upstream ? finalities.of(List.of(rows)) : null;
    if (finality == null) {
      throw SqlException.unsupported(
          "EMIT ON WINDOW CLOSE, other than for groups by a period of the watermark's column, and for joins"
              + " and frames that it bounds, over nothing but sources with watermarks,");
    }
    if (!rows.traits().retractable()) {
      return rows;
    }
    int position = ((Edge.Upstream) rows.origin()).node();
    if (finalities.nodes().get(position) instanceof OperatorNode.Grouping
        && knowsOpenKeys(position)) {
      finalities.closing().add(position);
      Traits traits = rows.atOrigin();
      return new Edge(
          rows.origin(),
          new Traits(traits.placement(), traits.uniqueKey(), false),
          rows.pipeline());
    }
    finalities.closing().add(finalities.nodes().size());
    NodeInput input = ViewCompiler.leftInPlace(List.of(rows));
    return compiler.add(
        new OperatorNode.Closing(input, finality, compiler.newTable(true)),
        input.types(),
        new Traits(input.placement(), input.traits().uniqueKey(), false));
  }

  /**
   * An aggregate holds its groups back itself, unless it is kept from a version where it did not.
   */
  private boolean knowsOpenKeys(int position) {
    KeptState state = finalities.view().inheritance();
    KeptState.Kept kept = state == null ? null : state.of(position).orElse(null);
    if (state == null || kept == null) {
      return true;
    }
    Freeing earlier =
        finalities.others().tagsOf(state.predecessor()).get(kept.earlierOperator()).freeing();
    return earlier != null && earlier.rows() == Freeing.Fate.EMITTED;
  }

  /** A replacement may read the closed rows that an earlier version has stored. */
  private boolean isClosed(Edge rows) {
    if (!(rows.origin() instanceof Edge.Upstream(int position))) {
      return false;
    }
    OperatorNode node = finalities.nodes().get(position);
    return finalities.closing().contains(position)
        || (node.holdsOnlyRows() && node.edges().stream().allMatch(this::isClosed));
  }
}
