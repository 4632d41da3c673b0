package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.graph.Schedule;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.topn.ListedTopN;
import io.tidemark.dataflow.topn.Losers;
import io.tidemark.dataflow.topn.PartitionRows;
import io.tidemark.dataflow.topn.Reserve;
import io.tidemark.dataflow.topn.SingleLeader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a short top-N for each partition, whose lists may be its view's table. */
final class ListingRunner implements NodeRunner {
  private interface Lists {
    void process(Records input, ShardWriter state, @Nullable Consumer<Batch> output);
  }

  private final Lists lists;
  private final BiConsumer<Batch, Audience> publisher;

  ListingRunner(Schedule.Task task, Node.Listing node, @Nullable PartitionRows kept) {
    Losers losers =
        kept != null
            ? Losers.in(kept, node.topN())
            : node.reserveKey()
                .map(key -> new Reserve(node.topN(), key, node.reserve()))
                .orElse(null);
    lists =
        node.appends() && SingleLeader.suits(node.topN())
            ? new SingleLeader(node.topN(), node.table())::process
            : new ListedTopN(node.topN(), node.table(), losers)::process;
    if (task.isStored()) {
      PipelineRunner columns = new PipelineRunner(task.graph().output());
      StoredLayout layout = StoredLayout.of(task.graph());
      publisher = (rows, audience) -> audience.publish(columns.run(rows), layout);
    } else {
      publisher = (rows, audience) -> audience.publish(rows);
    }
  }

  @Override
  public void run(Turn turn, List<Records> inputs, Audience audience) {
    lists.process(
        inputs.getFirst(),
        turn.state(),
        audience.isListening() ? rows -> publisher.accept(rows, audience) : null);
  }
}
