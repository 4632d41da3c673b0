package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;

/**
 * Drops the changes that a shard's {@link CandidateFilter} would, before they are encoded for it.
 */
public final class CandidateScreen {
  private final Candidates candidates;
  private final RowPicker picker;

  public CandidateScreen(Rel.TopN topN, TableId table) {
    candidates = new Candidates(topN, table);
    picker = new RowPicker(topN.input().types(), ExprTrees.allColumns(topN.input().types().size()));
  }

  /** Returns the rows that reach the shard's threshold, valid until the next call. */
  public Batch among(Batch rows, ShardReader shard) {
    var _ = candidates.loadThreshold(shard);
    int count = candidates.select(rows);
    return count == rows.size() ? rows : picker.pick(rows, candidates.selected(), count);
  }
}
