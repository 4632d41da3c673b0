package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.exchange.Inbox;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Schedule;
import io.tidemark.storage.ShardWriter;
import java.util.ArrayList;
import java.util.List;

/** One node in one lane, with what comes before and after each of its runs. */
final class Station {
  final Schedule.Task task;
  final Audience audience = new Audience();

  private final NodeRunner runner;
  private final List<Combiner> directCombiners = new ArrayList<>();

  Station(Schedule.Task task, NodeRunner runner) {
    this.task = task;
    this.runner = runner;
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
    if (task.isStored()) {
      audience.tuneIn(backfill, shard, Dataflow.Phase.LIVE);
    } else {
      audience.tuneIn(_ -> true);
    }
    runner.run(shard, inputs, state, audience);
    if (task.isStored() && audience.tuneIn(backfill, shard, Dataflow.Phase.LOADING)) {
      NodeRunners.rowsOf(task).load(state, audience);
    }
  }
}
