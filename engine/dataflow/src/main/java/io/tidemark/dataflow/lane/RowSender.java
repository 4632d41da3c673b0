package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Destination;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.CountedReader;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.pipeline.PartialPipeline;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.topn.CandidateScreen;
import io.tidemark.dataflow.topn.TopNPrefilter;
import io.tidemark.plan.Expr;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends whole rows with their weights. */
final class RowSender extends Sender {
  private final CountedRows codec;
  private final Destination destination;

  /** The columns that place a failed row in the view's table, or null if it cannot be stored. */
  private final @Nullable BitSet placing;

  private final boolean indexesUpserts;
  private final boolean carriesReplacedRows;
  private final List<Expr.Literal> added;
  private final NodeInput input;
  private final @Nullable TopNPrefilter prefilter;
  private final @Nullable CandidateScreen screen;
  private final Supplier<ShardReader> shard;

  RowSender(
      Route route,
      boolean indexesUpserts,
      Destination destination,
      ErrorLog errors,
      Supplier<ShardReader> shard) {
    super(route.view(), route.edge().pipeline(), errors);
    this.indexesUpserts = indexesUpserts;
    this.shard = shard;
    carriesReplacedRows = route.carriesReplacedRows();
    screen =
        route.direct() && route.task().node() instanceof OperatorNode.PartialTopN sifting
            ? new CandidateScreen(sifting.topN(), sifting.table())
            : null;
    added =
        route.task().node() instanceof OperatorNode.Storing
            ? route.task().graph().relation().addedValues()
            : List.of();
    codec = new CountedRows(route.input().types(), route.input().key(), added);
    this.destination = destination;
    input = route.input();
    prefilter =
        route.task().node() instanceof OperatorNode.Top top
                && top.forgetsLosers()
                && TopNPrefilter.suits(top.topN())
            ? new TopNPrefilter(top.topN())
            : null;
    placing =
        (route.task().node() instanceof OperatorNode.Storing
                    || route.task().node() instanceof OperatorNode.Appending)
                && !errors.skips(route.view())
            ? new BitSet()
            : null;
    if (placing != null) {
      input.key().forEach(key -> placing.set(key.column()));
    }
  }

  @Override
  void send(Batch rows, Batch output) {
    for (RowFailure failure : runner.failures()) {
      if (placing == null) {
        fail(rows, failure.row(), failure.error());
      } else {
        acceptFailed(failed(rows, failure), rows.weight(failure.row()));
      }
    }
    Batch sent = prefilter == null ? output : prefilter.among(output);
    if (screen != null) {
      sent = screen.among(sent, shard.get());
    }
    if (sent.size() > 0) {
      destination.send(codec.encodeRows(sent), codec.encodeWeights(sent));
    }
  }

  @Override
  void flushed() {
    if (prefilter != null) {
      prefilter.clear();
    }
  }

  /** Stores the error under the row's key, so that only reads of that key fail. */
  @Override
  void sendFailed(RowReader.FailedRow row, long weight) {
    if (carriesReplacedRows) {
      // The old version's sink has not got this row either.
      return;
    }
    if (placing == null || !PartialPipeline.areKnown(placing, row.known())) {
      super.sendFailed(row, weight);
      return;
    }
    confine(row, weight);
    BytesVector count = new BytesVector();
    Counts.append(count, weight);
    CountedReader table = new CountedReader(input.types(), input.key(), added);
    destination.send(indexesUpserts ? table.encodeAsFlawed(row) : table.encode(row), count);
  }
}
