package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import java.util.List;

/** Runs one node for one shard after another. */
interface NodeRunner {
  /**
   * Applies all of an epoch's records, and publishes the changes if anyone is listening.
   *
   * @param inputs the records of each input
   */
  void run(int shard, List<Records> inputs, ShardWriter state, Audience audience);
}
