package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.plan.Rel;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/** Numbers the rows of one partition as they come in order. */
final class Ranker {
  private final Rel.Ranking ranking;
  private final long lastPlace;
  private final SortedFormat format;
  private byte @Nullable [] peerPrefix;
  private long rowsSeen;
  private long place;

  Ranker(Rel.Ranking ranking, long lastPlace, SortedFormat format) {
    this.ranking = ranking;
    this.lastPlace = lastPlace;
    this.format = format;
  }

  /** Returns the place of the first of the next row's copies. */
  long place(BytesVector rows, int row, long copies) {
    if (ranking == Rel.Ranking.ROW_NUMBER) {
      place = rowsSeen + 1;
    } else if (!isPeer(rows, row)) {
      peerPrefix = format.peerPrefix(rows, row);
      place = ranking == Rel.Ranking.RANK ? rowsSeen + 1 : place + 1;
    }
    rowsSeen += copies;
    return place;
  }

  /** Tells whether all further rows lie beyond the last place that is wanted. */
  boolean isDone() {
    return ranking == Rel.Ranking.ROW_NUMBER ? rowsSeen >= lastPlace : place > lastPlace;
  }

  private boolean isPeer(BytesVector rows, int row) {
    return peerPrefix != null
        && rows.lengths[row] >= peerPrefix.length
        && Words.equal(peerPrefix, 0, rows.data, rows.starts[row], peerPrefix.length);
  }
}
