package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import java.util.List;
import java.util.function.Consumer;

/**
 * An operator that goes back to its losers when it runs short. While held changes wait it must not,
 * or it would take in rows that are about to go, such as those which have suspended its view.
 */
public interface Refilling extends Operator {
  /**
   * Takes changes. Without refills its output may lack rows, until it gets an empty batch with
   * them.
   */
  void process(Batch changes, boolean refills, ShardWriter state, Consumer<Batch> output);

  @Override
  default void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    process(inputs.getFirst(), true, state, output);
  }

  /** Returns the same operator, for the changes that were held. */
  default Operator withoutRefills() {
    return (inputs, state, output) -> process(inputs.getFirst(), false, state, output);
  }
}
