package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import java.util.List;

/** Runs one node for one shard after another. */
interface NodeRunner {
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
   * @param isHeld whether a join must put all its changes off
   * @param wasHeld whether a join gets changes that have waited while it was held
   */
  record Turn(
      int shard,
      ShardWriter state,
      Dataflow.EpochContext epoch,
      boolean isLast,
      boolean isHeld,
      boolean wasHeld) {
    Turn with(ShardWriter otherState, boolean nowLast) {
      return new Turn(shard, otherState, epoch, nowLast, isHeld, wasHeld);
    }

    Turn afterHold() {
      return new Turn(shard, state, epoch, isLast, isHeld, true);
    }

    long timeMicros() {
      return epoch.timeMicros();
    }
  }
}
