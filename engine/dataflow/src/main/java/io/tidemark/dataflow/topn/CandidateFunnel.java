package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import java.util.List;
import java.util.function.Consumer;

/**
 * Filters the candidates of several shards once more. Most of them change in every epoch, so they
 * are kept in a log, which is read only when the filter runs short.
 */
public final class CandidateFunnel implements Operator {
  private final ChangeLog log;
  private final CandidateFilter filter;

  /** Creates an operator whose state is this table, which needs no order. */
  public CandidateFunnel(Rel.TopN topN, TableId table) {
    log = new ChangeLog(topN.input().types(), table);
    filter = new CandidateFilter(topN, table, log::scan);
  }

  @Override
  public void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    if (inputs.getFirst().size() > 0) {
      log.append(inputs.getFirst(), state);
      filter.process(inputs, state, output);
    }
  }

  /** Hands over the sum of all that was passed on for this shard. */
  void emitStored(ShardWriter state, Consumer<Batch> output) {
    filter.emitStored(state, output);
  }
}
