package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.TableId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Names the tables of one view's nodes. A node's parts follow those of the node before it, unless
 * it has kept the tables of an earlier version.
 */
final class TableNames {
  private final Relation.View view;
  private final Map<Integer, Integer> firstParts = new HashMap<>();
  private final Map<Integer, Integer> partCounts = new HashMap<>();
  private final Map<Integer, List<Integer>> partitions = new HashMap<>();
  private int nextPart = ViewGraph.FIRST_OPERATOR_PART;

  TableNames(Relation.View view) {
    this.view = view;
  }

  boolean areKept(int node) {
    return kept(node).isPresent();
  }

  /** Returns whether a node has kept what was a view's own table. */
  boolean heldRows(int node) {
    return kept(node).filter(KeptState.Tables::holdsRows).isPresent();
  }

  /** Returns the table of a node that is, or once was, its view's last. */
  TableId rowsOf(int node, boolean ordered) {
    return new TableId(of(node, true).owner(), ViewGraph.STORED_PART, ordered);
  }

  /** Notes that a ranking finds its losers in an aggregate, whose groups lie by some keys. */
  void share(int aggregate, int ranking, List<Integer> partition) {
    partitions.put(aggregate, partition);
    partitions.put(ranking, partition);
  }

  TableId next(int node, boolean ordered) {
    int taken = partCounts.getOrDefault(node, 0);
    setAside(node, 1);
    KeptState.Tables tables = of(node, false);
    return new TableId(tables.owner(), tables.firstPart() + taken, ordered);
  }

  /** Gives a node parts that it names itself. */
  void setAside(int node, int parts) {
    firstParts.putIfAbsent(node, nextPart);
    partCounts.merge(node, parts, Integer::sum);
    nextPart += parts;
  }

  KeptState.Tables of(int node, boolean isLast) {
    return kept(node)
        .orElseGet(() ->
            new KeptState.Tables(
                view.id(),
                firstParts.getOrDefault(node, 0),
                partCounts.getOrDefault(node, 0),
                isLast,
                partitions.getOrDefault(node, List.of())));
  }

  private Optional<KeptState.Tables> kept(int node) {
    return Optional.ofNullable(view.inheritance())
        .flatMap(state -> state.of(node))
        .map(KeptState.Kept::tables);
  }
}
