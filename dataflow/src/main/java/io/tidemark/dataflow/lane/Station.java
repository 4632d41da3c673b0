package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.exchange.Inbox;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.graph.Schedule;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node in one lane, with what comes before and after each of its runs. */
final class Station {
  final Schedule.Task task;
  final Audience audience = new Audience();

  private final NodeRunner runner;
  private final @Nullable StoredLayout layout;
  private final List<Combiner> directCombiners = new ArrayList<>();

  Station(Schedule.Task task, ErrorLog errors) {
    this.task = task;
    layout = task.isStored() ? StoredLayout.of(task.graph()) : null;
    runner =
        switch (task.node()) {
          case Node.Grouping node ->
              new GroupingRunner(
                  node,
                  task.isStored()
                      ? task.graph().output()
                      : Pipeline.identity(node.spec().outputTypes()));
          case Node.Storing node -> new StoringRunner(node);
          case Node.Joining _ -> throw SqlException.unsupported("this join in a materialized view");
          case Node.Ranking _ -> throw SqlException.unsupported("LIMIT in a materialized view");
        };
  }

  /** Registers a combiner that earlier nodes of the same run fill. */
  void drainBeforeRuns(Combiner combiner) {
    directCombiners.add(combiner);
  }

  void run(int shard, Inbox inbox, ShardWriter state, Dataflow.Backfill backfill) {
    directCombiners.forEach(Combiner::drain);
    List<Records> inputs = new ArrayList<>();
    for (int input = 0; input < task.node().inputs().size(); input++) {
      inputs.add(inbox.take(task.firstChannel() + input));
    }
    if (layout == null) {
      audience.tuneIn(_ -> true);
    } else {
      audience.tuneIn(backfill, shard, Dataflow.Phase.LIVE);
    }
    runner.run(shard, inputs, state, audience);
    if (layout != null && audience.tuneIn(backfill, shard, Dataflow.Phase.LOADING)) {
      Loader.load(layout, state, audience);
    }
  }
}
