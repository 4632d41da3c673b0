package io.tidemark.dataflow.compiler;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.topn.CandidateFilter;
import io.tidemark.dataflow.topn.ListedTopN;
import io.tidemark.dataflow.topn.Shortlists;
import io.tidemark.dataflow.topn.TopNOperator;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import java.util.List;
import java.util.Optional;

/** Chooses the nodes of a ranking or a top-N, for a {@link ViewCompiler}. */
final class RankingCompiler {
  /** The candidates of more shards than this are too many for one shard to rank. */
  private static final int MAX_UNFUNNELLED_SHARDS = 512;

  private final ViewCompiler compiler;
  private final Relation.View view;
  private final List<OperatorNode> nodes;
  private final TableNames tables;
  private final int shardCount;

  RankingCompiler(
      ViewCompiler compiler,
      Relation.View view,
      List<OperatorNode> nodes,
      TableNames tables,
      int shardCount) {
    this.compiler = compiler;
    this.view = view;
    this.nodes = nodes;
    this.tables = tables;
    this.shardCount = shardCount;
  }

  Edge compile(Rel.TopN topN) {
    List<Edge> rows = candidates(topN);
    Optional<Edge> kept = keptByPartition(topN, rows);
    NodeInput input = compiler.gathered(kept.map(List::of).orElse(rows), topN.partition());
    boolean sifted =
        input.edges().size() == 1
            && input.edges().getFirst().origin() instanceof Edge.Upstream(int node)
            && nodes.get(node) instanceof OperatorNode.PartialTopN;
    Traits traits = input.traits();
    if (sifted
        && nodes.getLast() instanceof OperatorNode.PartialTopN sifting
        && sifting.input().placement() instanceof Distribution.Unmoved) {
      input = withSharedThreshold(input, sifting);
    }
    boolean forgetsLosers = !traits.retractable() || climbs(topN, input.edges());
    OperatorNode node =
        ListedTopN.suits(topN) && (forgetsLosers || kept.isPresent() || traits.uniqueKey() != null)
            ? new OperatorNode.SmallTopN(
                new NodeInput(input.edges(), input.placement(), TopNOperator.totalOrder(topN)),
                topN,
                compiler.newTable(false),
                compiler.newTable(true),
                forgetsLosers)
            : new OperatorNode.Ranking(input, topN, compiler.newTable(!sifted), forgetsLosers);
    if (node instanceof OperatorNode.SmallTopN listing && tables.heldRows(nodes.size())) {
      node = compiler.asTable(listing, nodes.size());
    }
    boolean onePerPartition = topN.ranking() == Rel.Ranking.ROW_NUMBER && topN.limit() == 1;
    return compiler.add(
        node,
        topN.types(),
        new Traits(
            input.placement(), onePerPartition ? topN.partition() : traits.uniqueKey(), true));
  }

  /** Has an aggregate keep a ranking's losers, and returns its rows, if that can be done. */
  private Optional<Edge> keptByPartition(Rel.TopN topN, List<Edge> rows) {
    Edge edge = rows.getFirst();
    if (!compiler.uses(Optimization.RANKED_GROUPS)
        || rows.size() > 1
        || !(ListedTopN.suits(topN) || Shortlists.suits(topN))
        || !(edge.origin() instanceof Edge.Upstream(int index))
        || !(nodes.get(index) instanceof OperatorNode.Grouping grouping)
        || climbs(topN, rows)) {
      return Optional.empty();
    }
    if (tables.areKept(index)) {
      return Optional.of(edge)
          .filter(_ -> requireNonNull(view.inheritance()).mayShareGroups(index, nodes.size()));
    }
    return RankedGroups.of(grouping, edge.pipeline(), topN)
        .map(groups -> {
          tables.share(
              index,
              nodes.size(),
              topN.partition().stream().map(edge.pipeline()::originOf).toList());
          nodes.set(index, groups.node());
          return new Edge(
              edge.origin(),
              ViewCompiler.traitsOf(groups.node()),
              groups.reordered().then(edge.pipeline()));
        });
  }

  /** Adds to a sifting's rows the corrections that follow from a threshold for all shards. */
  private NodeInput withSharedThreshold(NodeInput sifted, OperatorNode.PartialTopN sifting) {
    Edge threshold =
        compiler.add(
            new OperatorNode.Thresholding(sifted, sifting.topN(), sifting.table()),
            sifted.types(),
            new Traits(Distribution.singleton(), null, true));
    Edge corrections =
        compiler.add(
            new OperatorNode.TopNRefill(
                new NodeInput(List.of(threshold), new Distribution.Everywhere()), sifting),
            sifted.types(),
            new Traits(new Distribution.Scattered(), null, true));
    return new NodeInput(List.of(sifted.edges().getFirst(), corrections), sifted.placement());
  }

  /** A view that skips loses a group for good when its result fails. */
  private boolean climbs(Rel.TopN topN, List<Edge> rows) {
    return rows.size() == 1
        && !(OperatorNode.Ranking.letsLosersReturn(topN)
            && (view.layoutVersion() > 0 || view.inheritance() != null))
        && !SkippedRows.areKept(view)
        && rows.getFirst().origin() instanceof Edge.Upstream(int node)
        && nodes.get(node) instanceof OperatorNode.Grouping grouping
        && MonotoneRanking.holds(topN, grouping, rows.getFirst().pipeline());
  }

  /** Spares the singleton shard most rows, if they never go away or can be read again. */
  private List<Edge> candidates(Rel.TopN topN) {
    List<Edge> rows = compiler.edges(topN.input());
    if (!CandidateFilter.suits(topN) || new NodeInput(rows, Distribution.singleton()).isInPlace()) {
      return rows;
    }
    boolean stored = rows.size() == 1 && isStored(rows.getFirst().origin());
    NodeInput input =
        new NodeInput(rows, stored ? new Distribution.Unmoved() : new Distribution.Scattered());
    if (!stored && input.traits().retractable()) {
      return rows;
    }
    Traits traits = new Traits(new Distribution.Scattered(), input.traits().uniqueKey(), true);
    List<Edge> sifted =
        List.of(
            compiler.add(
                new OperatorNode.PartialTopN(input, topN, compiler.newTable(false)),
                input.types(),
                traits));
    if (shardCount <= MAX_UNFUNNELLED_SHARDS) {
      return sifted;
    }
    NodeInput funnelled =
        new NodeInput(sifted, new Distribution.Funnelled((int) Math.sqrt(shardCount)));
    return List.of(
        compiler.add(
            new OperatorNode.PartialTopN(funnelled, topN, compiler.newTable(false)),
            input.types(),
            traits));
  }

  private boolean isStored(Edge.Origin origin) {
    return origin instanceof Edge.Stored
        || (origin instanceof Edge.Upstream(int node)
            && nodes.get(node) instanceof OperatorNode.Grouping);
  }
}
