package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The top-N over what all shards' {@link CandidateFilter}s pass on. Those rows are few enough for
 * memory but, as the leaders of their shards, most change in every epoch. So they go to a log and
 * through one more filter, and only the rows that pass it are sorted.
 */
public final class CandidateMerge implements Refilling {
  /**
   * The candidates count so many times against the bound on a stored value. If they could grow
   * until the heap is full, there would be no room to delete any of them.
   */
  private static final int SLACK = 2;

  private final CandidateFunnel funnel;
  private final SortedFormat format;
  private final TopNReader leadingRows;
  private final BytesVector candidates = new BytesVector();
  private long[] copies = {};

  /** Creates an operator whose state is this table, which needs no order. */
  public CandidateMerge(Rel.TopN topN, TableId table) {
    funnel = new CandidateFunnel(topN, table);
    format = new SortedFormat(topN);
    leadingRows = new TopNReader(topN, table, format);
  }

  @Override
  public void process(Batch changes, boolean refills, ShardWriter state, Consumer<Batch> output) {
    leadingRows.clear();
    long oldBytes = tallyLeaders(state, -1);
    funnel.process(changes, refills, state, _ -> {});
    HeapGuard.admitStored(SLACK * oldBytes, SLACK * tallyLeaders(state, 1));
    leadingRows.emit(output);
  }

  /** Ranks the stored candidates from scratch, and returns their size in bytes. */
  private long tallyLeaders(ShardWriter state, int sign) {
    candidates.clear();
    funnel.emitStored(state, this::addCandidates);
    PartitionRanker ranker = leadingRows.newRanker();
    IntStream.range(0, candidates.size)
        .boxed()
        .sorted((a, b) -> Slices.compare(candidates, a, b))
        .takeWhile(_ -> !ranker.isDone())
        .forEachOrdered(row -> leadingRows.tally(ranker, candidates, row, copies[row], sign));
    return candidates.used;
  }

  private void addCandidates(Batch rows) {
    BytesVector strings = format.encode(rows);
    copies = Scratch.atLeast(copies, candidates.size + rows.size());
    for (int row = 0; row < rows.size(); row++) {
      copies[candidates.size] = rows.weight(row);
      candidates.addFrom(strings, row);
    }
  }
}
