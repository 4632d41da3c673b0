package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import java.util.List;

/** Runs one node for one shard after another. */
public interface NodeRunner {
  /**
   * Applies all of an epoch's records for some keys, and publishes the changes if anyone listens.
   *
   * @param inputs the records of each input
   */
  void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes);

  /**
   * Some or all keys of one shard in one epoch.
   *
   * @param isLast whether no other keys follow
   * @param isHeld whether the node must keep its changes for later
   */
  record Turn(
      int shard, ShardWriter state, Dataflow.EpochContext epoch, boolean isLast, boolean isHeld) {
    public Turn with(ShardWriter otherState, boolean nowLast) {
      return new Turn(shard, otherState, epoch, nowLast, isHeld);
    }

    public long timeMicros() {
      return epoch.timeMicros();
    }
  }
}
