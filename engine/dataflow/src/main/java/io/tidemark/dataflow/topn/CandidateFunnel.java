package io.tidemark.dataflow.topn;

import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import java.util.function.Consumer;

/**
 * Filters the candidates of several shards once more. Most of them change in every epoch, so they
 * are kept in a log, which is read only when the filter runs short.
 */
public final class CandidateFunnel implements Refilling {
  private final ChangeLog log;
  private final CandidateFilter filter;

  /** Creates an operator whose state is this table, which needs no order. */
  public CandidateFunnel(Rel.TopN topN, TableId table) {
    log = new ChangeLog(topN.input().types(), table);
    filter = new CandidateFilter(topN, table, log::scan);
  }

  @Override
  public void process(Batch changes, boolean refills, ShardWriter state, Consumer<Batch> output) {
    if (changes.size() > 0) {
      log.append(changes, state);
    }
    filter.process(changes, refills, state, output);
  }

  /** Hands over the sum of all that was passed on for this shard. */
  void emitStored(ShardWriter state, Consumer<Batch> output) {
    filter.emitStored(state, output);
  }
}
