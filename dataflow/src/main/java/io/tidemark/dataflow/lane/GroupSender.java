package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.aggregate.Feed;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds rows to an aggregate's combiner. A row that fails still goes to its group, as an error. */
final class GroupSender extends Sender {
  private final Feed feed;
  private final Combiner combiner;
  private final Pipeline keysOnly;
  private @Nullable PipelineRunner keyRunner;

  GroupSender(RelationId view, Edge edge, AggregateSpec spec, Combiner combiner, ErrorLog errors) {
    Feed branch = Feed.of(spec, edge.pipeline().outputs());
    super(view, edge.pipeline().select(branch.columns()), errors);
    feed = branch;
    this.combiner = combiner;
    keysOnly = edge.pipeline().select(spec.keys());
  }

  @Override
  void accept(Batch rows) {
    combiner.add(runner.run(rows), feed);
    if (!runner.failures().isEmpty()) {
      addFailed(rows, runner.failures());
    }
  }

  private void addFailed(Batch rows, List<RowFailure> failed) {
    PipelineRunner keys = keyRunner == null ? new PipelineRunner(keysOnly) : keyRunner;
    keyRunner = keys;
    Batch keyed = keys.retry(rows, failed);
    combiner.addFailed(
        keyed,
        IntStream.range(0, keyed.size())
            .mapToObj(row -> failed.get(keys.inputRow(row)).error())
            .toList());
    for (RowFailure keyless : keys.failures()) {
      fail(rows, failed.get(keyless.row()).row(), keyless.error());
    }
  }
}
