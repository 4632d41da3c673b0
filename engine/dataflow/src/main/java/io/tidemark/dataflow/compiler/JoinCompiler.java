package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.rewrite.IntervalJoin;
import io.tidemark.plan.Rel;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import java.util.List;

/** Makes the node of a join, for a {@link ViewCompiler}. */
record JoinCompiler(
    ViewCompiler compiler, ViewGraphs others, List<OperatorNode> nodes, TableNames tables) {
  Edge joining(Rel.Join join) {
    List<Edge> left = compiler.edges(join.left());
    List<Edge> right = compiler.edges(join.right());
    IntervalJoin band =
        compiler.uses(Optimization.INTERVAL_JOINS) ? IntervalJoin.of(join).orElse(null) : null;
    if (band == null
        || hasOneRowPerKey(new NodeInput(left, new Distribution.ByColumns(join.leftKeys())))
        || hasOneRowPerKey(new NodeInput(right, new Distribution.ByColumns(join.rightKeys())))) {
      return joining(join, left, right);
    }
    return joining(
            band.keyed(),
            left.stream().map(edge -> edge.with(band::left)).toList(),
            right.stream().flatMap(edge -> band.right().stream().map(edge::with)).toList())
        .with(pairs -> pairs.project(band.withoutPeriods(pairs.types())));
  }

  Edge joining(Rel.Join join, List<Edge> leftRows, List<Edge> rightRows) {
    NodeInput left = compiler.gathered(leftRows, join.leftKeys());
    NodeInput right = compiler.gathered(rightRows, join.rightKeys());
    boolean full = join.kind() == Rel.JoinKind.FULL;
    boolean repeatsLeftRows =
        !hasOneRowPerKey(right)
            && (join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.LEFT);
    // A full join's unmatched right rows have NULLs where the left's keys would be.
    Traits traits =
        new Traits(
            full && !join.leftKeys().isEmpty() ? new Distribution.Scattered() : left.placement(),
            full || repeatsLeftRows ? null : left.traits().uniqueKey(),
            join.kind() != Rel.JoinKind.INNER
                || left.traits().retractable()
                || right.traits().retractable());
    List<TableId> tables = List.of(newSideTable(), newSideTable());
    return compiler.add(
        new OperatorNode.Joining(
            List.of(left, right),
            join,
            tables,
            compiler.newTable(false),
            sharedSide(join, left, right)),
        join.types(),
        traits);
  }

  /** Returns the side whose rows the join finds in an aggregate's table, or -1. */
  private int sharedSide(Rel.Join join, NodeInput left, NodeInput right) {
    // A side whose rows can be emitted alone must store their matches.
    if (!compiler.uses(Optimization.SHARED_JOIN_SIDES) || join.kind() == Rel.JoinKind.FULL) {
      return -1;
    }
    return isGroupedByItsKey(right)
        ? 1
        : join.kind() == Rel.JoinKind.INNER && isGroupedByItsKey(left) ? 0 : -1;
  }

  private boolean isGroupedByItsKey(NodeInput side) {
    Edge edge = side.edges().getFirst();
    OperatorNode producer =
        switch (edge.origin()) {
          case Edge.Upstream(int node) -> nodes.get(node);
          case Edge.Stored(RelationId id) -> others.lastNodeOfView(id);
          default -> null;
        };
    int keyLength = side.placement().shardColumns().size();
    return side.edges().size() == 1
        && side.isInPlace()
        && keyLength > 0
        && producer instanceof OperatorNode.Grouping grouping
        && grouping.spec().keys().size() == keyLength;
  }

  private TableId newSideTable() {
    TableId table = compiler.newTable(false);
    tables.setAside(nodes.size(), 1);
    return table;
  }

  private static boolean hasOneRowPerKey(NodeInput side) {
    List<Integer> uniqueKey = side.traits().uniqueKey();
    return uniqueKey != null && side.placement().shardColumns().containsAll(uniqueKey);
  }
}
