package io.tidemark.dataflow;

import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import java.util.List;
import java.util.function.Consumer;

/**
 * A stateful operator. Rows with equal keys meet in one shard, and all state is in that shard's
 * tables, so an instance holds only scratch memory and serves any shard. It belongs to one thread.
 */
public interface Operator {
  /**
   * Takes all of an epoch's changes for one shard, and emits the changes of the output.
   *
   * @param inputs one batch for each input, possibly empty. Rows come in no order and may cancel.
   * @param output gets batches of bounded size
   */
  void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output);
}
