package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateInput;
import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.dataflow.runner.BlockSender;
import io.tidemark.dataflow.runner.Combiner;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.types.Batch;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds rows to an aggregate's combiner. A row that fails still goes to its group, as an error. */
final class GroupSender extends Sender {
  private final AggregateInput feed;

  /** Returns the combiner, given how many rows it is about to hold. */
  private final IntFunction<Combiner> combiners;

  private final IntFunction<BlockSender> blockSenders;
  private final Pipeline keysOnly;
  private final boolean skips;
  private @Nullable PipelineRunner keyRunner;

  GroupSender(
      Route route,
      AggregateSpec spec,
      IntFunction<Combiner> combiners,
      IntFunction<BlockSender> blockSenders,
      ErrorLog errors) {
    Pipeline pipeline = route.edge().pipeline();
    AggregateInput branch = AggregateInput.of(spec, pipeline.outputs());
    super(route.view(), pipeline.select(branch.columns()), errors);
    feed = branch;
    skips = errors.skips(route.view());
    this.combiners = combiners;
    this.blockSenders = blockSenders;
    keysOnly = pipeline.select(spec.keys());
  }

  @Override
  void send(Batch rows, Batch output) {
    if (!ship(output)) {
      combinerFor(output.size()).add(output, feed);
    }
    if (skips) {
      runner.failures().forEach(failure -> fail(rows, failure.row(), failure.error()));
    } else if (!runner.failures().isEmpty()) {
      addFailed(rows, runner.failures());
    }
  }

  /** Fails only the row's group, if what is known of the row tells which that is. */
  @Override
  void acceptFailed(RowReader.FailedRow row, long weight) {
    if (skips
        || keysOnly.columnsRead().stream().anyMatch(column -> row.known()[column].size == 0)) {
      super.acceptFailed(row, weight);
    } else {
      addFailed(
          new Batch(row.known(), 1, new long[] {weight}), List.of(new RowFailure(0, row.error())));
    }
  }

  private boolean ship(Batch rows) {
    if (!combiners.apply(0).declines(rows.size())) {
      return false;
    }
    BlockSender blocks = blockSenders.apply(blockSenders.apply(0).size() + rows.size());
    boolean shipped = blocks.add(rows);
    if (shipped) {
      combiners.apply(0).noteShipped(blocks.keys());
    } else {
      combiners.apply(0).stopDeclining();
    }
    return shipped;
  }

  private Combiner combinerFor(int moreRows) {
    return combiners.apply(combiners.apply(0).size() + moreRows);
  }

  private void addFailed(Batch rows, List<RowFailure> failed) {
    PipelineRunner keys = keyRunner == null ? new PipelineRunner(keysOnly) : keyRunner;
    keyRunner = keys;
    Batch keyed = keys.retry(rows, failed);
    combinerFor(keyed.size())
        .addFailed(
            keyed,
            IntStream.range(0, keyed.size())
                .mapToObj(row -> confine(rows, failed.get(keys.inputRow(row))))
                .toList());
    for (RowFailure keyless : keys.failures()) {
      fail(rows, failed.get(keyless.row()).row(), keyless.error());
    }
  }
}
