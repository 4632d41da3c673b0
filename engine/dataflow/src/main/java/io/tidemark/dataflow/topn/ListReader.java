package io.tidemark.dataflow.topn;

import io.tidemark.plan.Rel;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;

/** Turns the stored lists of a {@link ListedTopN} into its output. It belongs to one thread. */
public final class ListReader {
  private final TopNReader leadingRows;

  public ListReader(Rel.TopN topN, TableId table) {
    leadingRows = new TopNReader(topN, table, new SortedFormat(topN));
  }

  /** Returns the rows that have a place, valid until the next call. */
  public Batch read(BytesVector partitions, BytesVector lists) {
    leadingRows.clear();
    for (int list = 0; list < lists.size; list++) {
      leadingRows.tally(partitions, list, LeaderList.read(lists, list), 1);
    }
    return leadingRows.toBatch();
  }
}
