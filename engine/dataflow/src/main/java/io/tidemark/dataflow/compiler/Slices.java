package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.SharedFilter;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Optional;

/**
 * Finds the aggregates that take one slice of a source which many views read, such as one country's
 * orders. Spread over all shards, each would change a row or two in every one, and pay a table's
 * fixed cost for each row. So it gets one band, and the views spread the work between them. See
 * journal/many-views.md.
 */
record Slices(Catalog catalog, ViewGraphs graphs, int shardCount) {
  /** Returns the band of the aggregate at a position of a view, if it is to have only one. */
  Optional<Distribution> bandOf(Relation.View view, OperatorNode.Grouping grouping, int position) {
    if (view.options().containsKey(ViewOptions.SHARD_BY)) {
      return Optional.empty();
    }
    KeptState state = view.inheritance();
    KeptState.Kept kept = state == null ? null : state.of(position).orElse(null);
    if (state != null && kept != null) {
      return nodesOf(catalog.find(state.predecessor()))
          .flatMap(nodes -> bandOf(nodes.get(kept.earlierOperator())));
    }
    Distribution.Banded band =
        new Distribution.Banded(0, grouping.spec().keys().size(), view.id().value());
    int bands = shardCount / band.width(shardCount);
    boolean suits =
        bands > 1
            && band.shardKeyLength() > 0
            && grouping.input().edges().stream().allMatch(edge -> isSlice(edge, view, bands))
            // The views over an earlier version may have state that relies on where its groups lie.
            && nodesOf(catalog.find(view.qualifiedName()))
                .map(nodes -> bandOf(nodes.getLast()).isPresent())
                .orElse(true);
    return suits ? Optional.of(band) : Optional.empty();
  }

  /** A value that the other views ask for too, such as a kind of event, divides nothing. */
  private boolean isSlice(Edge edge, Relation.View view, int leastOthers) {
    List<Expr> fixed = fixedValues(edge);
    return edge.origin() instanceof Edge.Events(RelationId source)
        && !fixed.isEmpty()
        && catalog.inputs().readersOf(source).stream()
                .filter(reader ->
                    !reader.equals(view.id()) && takesAnotherSlice(reader, edge.origin(), fixed))
                .limit(leastOthers)
                .count()
            == leastOthers;
  }

  private boolean takesAnotherSlice(RelationId reader, Edge.Origin source, List<Expr> fixed) {
    return nodesOf(catalog.find(reader)).stream()
        .flatMap(List::stream)
        .flatMap(node -> node.inputs().stream())
        .flatMap(input -> input.edges().stream())
        .filter(edge -> edge.origin().equals(source))
        .map(Slices::fixedValues)
        .anyMatch(theirs -> !theirs.isEmpty() && !theirs.containsAll(fixed));
  }

  private static List<Expr> fixedValues(Edge edge) {
    return SharedFilter.termsOf(edge.pipeline()).stream().filter(Slices::fixesAValue).toList();
  }

  private static boolean fixesAValue(Expr term) {
    return term instanceof Expr.Call call
        && call.function().equals("=")
        && call.arguments().stream()
            .anyMatch(side -> ExprTrees.columnsRead(List.of(side)).isEmpty());
  }

  private Optional<List<OperatorNode>> nodesOf(Optional<Relation> relation) {
    return relation.orElse(null) instanceof Relation.View view && view.graph() != null
        ? Optional.of(graphs.physical(view).nodes())
        : Optional.empty();
  }

  private static Optional<Distribution> bandOf(OperatorNode node) {
    return node instanceof OperatorNode.Grouping grouping
            && grouping.input().placement() instanceof Distribution.Banded band
            && band.bandKeyLength() == 0
        ? Optional.of(band)
        : Optional.empty();
  }
}
