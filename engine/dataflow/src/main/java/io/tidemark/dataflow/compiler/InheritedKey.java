package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Column;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stores a replacement's rows by the key of the version before it, so that no look-up turns into a
 * scan. See journal/view-keys.md.
 */
record InheritedKey(ViewGraph earlier, StoredLayout layout) {
  InheritedKey(ViewGraph earlier) {
    this(earlier, StoredLayout.of(earlier));
  }

  /** Returns a view's rows under the earlier key, if it has columns of all those names. */
  Optional<NodeInput> forResult(Relation.View view, NodeInput rows) {
    List<String> names = view.columns().stream().map(Column::name).toList();
    List<Integer> key =
        layout.keyColumns().stream()
            .map(column -> names.indexOf(earlier.relation().columns().get(column).name()))
            .toList();
    int picking = Math.max(1, layout.bandKeyLength());
    if (key.size() < picking
        || key.contains(-1)
        || canFail(rows, key)
        || !key.stream().map(view.types()::get).allMatch(KeyCodec::isLossless)) {
      return Optional.empty();
    }
    Distribution spread = new Distribution.ByColumns(List.copyOf(key.subList(0, picking)));
    if (!rows.traits().retractable()) {
      // Rows that are only appended have no key but the columns that pick their shard.
      return Optional.of(new NodeInput(rows.edges(), spread));
    }
    boolean isSingleton = rows.placement().equals(Distribution.singleton());
    return Optional.of(
        new NodeInput(
            rows.edges(), isSingleton ? rows.placement() : spread, SortKey.ascending(key)));
  }

  /** A row whose key fails has no place, and would fail every read. */
  private static boolean canFail(NodeInput rows, List<Integer> key) {
    return rows.edges().stream()
        .flatMap(edge -> key.stream().map(edge.pipeline().outputs()::get))
        .anyMatch(ReuseErrorMasking::canFail);
  }

  /**
   * Returns rows that a node takes over from the earlier version, as that one has laid them out.
   */
  Optional<NodeInput> forKeptRows(int position, NodeInput rows) {
    List<OperatorNode> nodes = earlier.nodes();
    return Stream.concat(nodes.stream().skip(position), nodes.stream().limit(position))
        .filter(OperatorNode::holdsOnlyRows)
        .map(node -> node.inputs().getFirst())
        .filter(old -> old.types().equals(rows.types()))
        .filter(old -> old.traits().retractable() == rows.traits().retractable())
        .findFirst()
        .map(old -> new NodeInput(rows.edges(), old.placement(), old.key()));
  }
}
