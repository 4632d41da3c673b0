package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Rel;
import io.tidemark.storage.TableId;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An aggregate that is ranked within some of its keys, and so keeps each partition's groups
 * together and in the ranking's shard. The ranking then needs no exchange, and no copy of the
 * groups.
 *
 * @param reordered turns the aggregate's rows, whose partition now leads, into its former ones
 */
record RankedGroups(OperatorNode.Grouping node, Pipeline reordered) {
  /** Returns the aggregate laid out for a ranking of what a pipeline makes of its rows. */
  static Optional<RankedGroups> of(
      OperatorNode.Grouping grouping, Pipeline between, Rel.TopN topN) {
    AggregateSpec spec = grouping.spec();
    int keyCount = spec.keys().size();
    List<Integer> partition = topN.partition().stream().map(between::originOf).toList();
    if (partition.isEmpty()
        || partition.stream().distinct().count() < partition.size()
        || !partition.stream().allMatch(column -> column >= 0 && column < keyCount)
        // Large sets are too much work for the one shard of a hot partition.
        || spec.states().stream().anyMatch(AggregateCall::distinct)
        || !spec.keyTypes().stream().allMatch(KeyCodec::isLossless)) {
      return Optional.empty();
    }
    return Optional.of(by(grouping, partition));
  }

  /** Returns the aggregate laid out by the keys at some positions. */
  static RankedGroups by(OperatorNode.Grouping grouping, List<Integer> partition) {
    AggregateSpec spec = grouping.spec();
    int keyCount = spec.keys().size();
    List<Integer> order =
        Stream.concat(partition.stream(), IntStream.range(0, keyCount).boxed()).distinct().toList();
    AggregateSpec leading =
        new AggregateSpec(
            spec.inputTypes(),
            order.stream().map(spec.keys()::get).toList(),
            spec.states(),
            spec.outputs(),
            spec.retractable(),
            spec.hashesExtremes(),
            spec.lastingExtremes());
    List<Integer> columns =
        IntStream.range(0, spec.outputs().size())
            .mapToObj(column -> column < keyCount ? order.indexOf(column) : column)
            .toList();
    TableId table = grouping.table();
    return new RankedGroups(
        new OperatorNode.Grouping(
            new NodeInput(
                grouping.input().edges(),
                new Distribution.ByColumns(leading.keys().subList(0, partition.size()))),
            leading,
            new TableId(table.relation(), table.part(), true),
            grouping.firstSidePart()),
        Pipeline.identity(leading.outputTypes()).select(columns));
  }
}
