package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.dataflow.topn.ListedTopN;
import io.tidemark.dataflow.topn.Losers;
import io.tidemark.dataflow.topn.PartitionRows;
import io.tidemark.dataflow.topn.Reserve;
import io.tidemark.dataflow.topn.SingleLeader;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a short top-N for each partition, whose lists may be its view's table. */
public final class SmallTopNRunner implements NodeRunner {
  private interface Lists {
    /** Returns how many lists have changed. */
    int process(Records input, ShardWriter state, @Nullable Consumer<Batch> output);
  }

  private final Lists lists;
  private final ListedTopN listed;
  private final StageSchedule.Task task;
  private final Map<Integer, BiConsumer<Batch, ActiveRoutes>> publishers = new HashMap<>();

  public SmallTopNRunner(
      StageSchedule.Task task, OperatorNode.SmallTopN node, @Nullable PartitionRows kept) {
    Losers losers =
        kept != null
            ? Losers.in(kept, node.topN())
            : node.reserveKey()
                .map(key -> new Reserve(node.topN(), key, node.reserve()))
                .orElse(null);
    listed = new ListedTopN(node.topN(), node.table(), losers);
    lists =
        node.appends() && SingleLeader.suits(node.topN())
            ? new SingleLeader(node.topN(), node.table())::process
            : listed::process;
    this.task = task;
  }

  private static BiConsumer<Batch, ActiveRoutes> publisherOf(StageSchedule.Task task) {
    if (task.isStored()) {
      PipelineRunner columns = new PipelineRunner(task.graph().output());
      StoredLayout layout = StoredLayout.of(task.graph());
      return (rows, activeRoutes) -> activeRoutes.publish(columns.run(rows), layout);
    }
    Rel.TopN topN = ((OperatorNode.SmallTopN) task.node()).topN();
    List<SqlType> types = topN.types();
    return (rows, activeRoutes) ->
        activeRoutes.publish(
            rows,
            types,
            all -> {
              BytesVector keys = new BytesVector();
              KeyCodec.of(types, topN.partition()).encode(all, keys);
              return keys;
            });
  }

  private void publish(Batch rows, StageSchedule.Task as, ActiveRoutes activeRoutes) {
    publishers.computeIfAbsent(as.number(), _ -> publisherOf(as)).accept(rows, activeRoutes);
    for (ActiveRoutes.Follower follower : activeRoutes.followers()) {
      publish(rows, follower.task(), follower.activeRoutes());
    }
  }

  public boolean refresh(byte[] partition, ShardWriter state, ActiveRoutes activeRoutes) {
    listed.refresh(partition, state, rows -> publish(rows, task, activeRoutes));
    return true;
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    int changed =
        lists.process(
            inputs.getFirst(),
            turn.state(),
            activeRoutes.isListening() ? rows -> publish(rows, task, activeRoutes) : null);
    activeRoutes.countWritten(changed);
  }
}
