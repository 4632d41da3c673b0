package io.tidemark.dataflow.reuse;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.SeveredRows;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.rewrite.EagerAggregation;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.WorkLimit;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a node of a view's new version would have the same state as one of the old version.
 * It goes through all components of their records, so that no new kind of node or setting can be
 * overlooked.
 *
 * @param earlier for each new node that is kept, the position of the old one
 * @param widens whether the new version is the old one over wider types
 */
record NodeLikeness(
    Catalog catalog, ViewGraphs graphs, Map<Integer, Integer> earlier, boolean widens) {
  /** Returns whether they do the same to the same rows, wherever they keep their state. */
  boolean computeAlike(OperatorNode freshNode, OperatorNode oldNode) {
    WorkLimit.current().check();
    OperatorNode fresh = comparable(freshNode);
    OperatorNode old = comparable(oldNode);
    // Lists that find their losers in an aggregate are compiled as such only once they are kept.
    if (fresh instanceof OperatorNode.Ranking ranking
        && old instanceof OperatorNode.SmallTopN lists
        && !lists.forgetsLosers()
        && lists.reserveKey().isEmpty()) {
      return alike(ranking.input(), lists.input(), false)
          && alike(ranking.topN(), lists.topN(), false);
    }
    return alike(fresh, old, false);
  }

  /** Returns whether they also have the same tables, in the same shards and the same form. */
  boolean storeAlike(OperatorNode fresh, OperatorNode old) {
    return alike(comparable(fresh), comparable(old), true);
  }

  private OperatorNode comparable(OperatorNode node) {
    return widens ? WidthErasure.of(node, OperatorNode.class) : node;
  }

  private Pipeline comparable(Pipeline pipeline) {
    return widens ? WidthErasure.of(pipeline, Pipeline.class) : pipeline;
  }

  /**
   * Returns whether the same rows fail in two nodes that compute alike, and leave the same behind.
   *
   * @param skips whether the new version sets failed rows aside
   */
  boolean failAlike(OperatorNode fresh, OperatorNode old, boolean skips) {
    List<Edge> edges = fresh.edges();
    List<Edge> oldEdges = old.edges();
    boolean storesFailedRows = !skips && fresh.holdsOnlyRows();
    return edges.size() == oldEdges.size()
        && IntStream.range(0, edges.size())
            .allMatch(i -> edgesFailAlike(edges.get(i), oldEdges.get(i), storesFailedRows))
        && Objects.equals(conditionOf(fresh), conditionOf(old));
  }

  private boolean edgesFailAlike(Edge fresh, Edge old, boolean storesFailedRows) {
    if (!(fresh.origin() instanceof Edge.Stored(RelationId id)
            && old.origin() instanceof Edge.Stored(RelationId oldId))
        || id.equals(oldId)) {
      return fresh.pipeline().steps().equals(old.pipeline().steps());
    }
    Pipeline output = graphs.of((Relation.View) catalog.get(id)).output();
    Pipeline oldOutput = graphs.of((Relation.View) catalog.get(oldId)).output();
    // A sum can overflow, and a stored row that has failed is named by its input's columns in
    // order.
    return output.then(fresh.pipeline()).equals(oldOutput.then(old.pipeline()))
        && output.columnsRead().equals(oldOutput.columnsRead())
        && (!storesFailedRows || fresh.pipeline().steps().equals(old.pipeline().steps()));
  }

  private static @Nullable Expr conditionOf(OperatorNode node) {
    return node instanceof OperatorNode.Joining joining ? joining.join().condition() : null;
  }

  private boolean alike(@Nullable Object fresh, @Nullable Object old, boolean strictly) {
    if (fresh == null || old == null) {
      return fresh == null && old == null;
    }
    if (fresh instanceof List<?> first && old instanceof List<?> second) {
      return first.size() == second.size()
          && IntStream.range(0, first.size())
              .allMatch(i -> alike(first.get(i), second.get(i), strictly));
    }
    if (fresh instanceof Expr expr && old instanceof Expr oldExpr && strictly) {
      return ReuseErrorMasking.covers(expr, oldExpr);
    }
    if (!fresh.getClass().equals(old.getClass())) {
      return false;
    }
    return switch (fresh) {
      case NodeInput input -> inputsAlike(input, (NodeInput) old, strictly);
      case Edge edge -> edgesAlike(edge, (Edge) old);
      case OperatorNode _ -> componentsAlike((Record) fresh, old, strictly);
      case Rel _ -> componentsAlike((Record) fresh, old, true);
      // An aggregate takes over its lasting extremes once it is kept.
      case AggregateSpec spec when !strictly ->
          spec.withLastingExtremes(((AggregateSpec) old).lastingExtremes()).equals(old);
      default -> !strictly || fresh.equals(old);
    };
  }

  private boolean componentsAlike(Record fresh, Object old, boolean strictly) {
    try {
      for (RecordComponent component : fresh.getClass().getRecordComponents()) {
        Object first = component.getAccessor().invoke(fresh);
        Object second = component.getAccessor().invoke(old);
        // The edges say what an operator's inputs are.
        boolean isInput = fresh instanceof Rel && first instanceof Rel;
        if (!isInput && !alike(first, second, strictly)) {
          return false;
        }
      }
      return true;
    } catch (ReflectiveOperationException e) {
      throw new InvariantViolation("cannot compare " + fresh.getClass() + ": " + e);
    }
  }

  private boolean inputsAlike(NodeInput fresh, NodeInput old, boolean strictly) {
    // Severed rows stand for whatever else the old node has got.
    boolean backwards = SeveredRows.are(fresh.edges().getFirst());
    List<Edge> edges = backwards ? fresh.edges().reversed() : fresh.edges();
    List<Edge> oldEdges = backwards ? old.edges().reversed() : old.edges();
    boolean severed = SeveredRows.are(edges.getLast());
    int common = edges.size() - (severed ? 1 : 0);
    return (severed ? oldEdges.size() > common : oldEdges.size() == common)
        && alike(edges.subList(0, common), oldEdges.subList(0, common), strictly)
        && (!strictly || (fresh.key().equals(old.key()) && fresh.traits().equals(old.traits())));
  }

  private boolean edgesAlike(Edge fresh, Edge old) {
    if (fresh.origin() instanceof Edge.Upstream(int node)) {
      return old.origin() instanceof Edge.Upstream(int oldNode)
          && earlier.getOrDefault(node, -1) == oldNode
          && pipelinesAlike(fresh.pipeline(), old.pipeline());
    }
    if (fresh.origin().equals(old.origin())) {
      return pipelinesAlike(fresh.pipeline(), old.pipeline());
    }
    if (!(fresh.origin() instanceof Edge.Stored(RelationId id))
        || !(old.origin() instanceof Edge.Stored(RelationId oldId))
        || !(catalog.get(id) instanceof Relation.View view && view.follows(oldId))) {
      return false;
    }
    // Both versions of the input show one table, so what the edges take from that must be the same.
    Relation.View oldView = (Relation.View) catalog.get(oldId);
    ViewGraph graph = graphs.of(view);
    ViewGraph oldGraph = graphs.of(oldView);
    return requireNonNull(view.inheritance())
            .of(graph.nodes().size() - 1)
            .filter(last -> last.earlierOperator() == oldGraph.nodes().size() - 1)
            .isPresent()
        && SkippedRows.areKept(view) == SkippedRows.areKept(oldView)
        && fallible(graph.output()).equals(fallible(oldGraph.output()))
        && pipelinesAlike(
            comparable(graph.output()).then(fresh.pipeline()),
            comparable(oldGraph.output()).then(old.pipeline()));
  }

  /** A row that fails in any column reaches other views as an error. */
  private List<Expr> fallible(Pipeline output) {
    return output
        .expressions()
        .filter(expr -> !EagerAggregation.isTotal(expr))
        .map(expr -> widens ? WidthErasure.of(expr, Expr.class) : expr)
        .toList();
  }

  private static boolean pipelinesAlike(Pipeline fresh, Pipeline old) {
    return fresh.steps().size() == old.steps().size()
        && IntStream.range(0, fresh.steps().size())
            .allMatch(i ->
                ReuseErrorMasking.cover(
                        fresh.steps().get(i).conditions(), old.steps().get(i).conditions())
                    && ReuseErrorMasking.cover(
                        fresh.steps().get(i).outputs(), old.steps().get(i).outputs()));
  }
}
