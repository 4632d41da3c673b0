package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.plan.Rel;
import io.tidemark.types.BytesVector;

/** Numbers the rows of one partition as they come in order. */
final class PartitionRanker {
  private final Rel.Ranking ranking;
  private final long lastPlace;
  private final SortedFormat format;
  private byte[] peerPrefix;
  private long rowsSeen;
  private long place;

  /** How far a ranking has come: its rows so far, the last one's place, and what ties with that. */
  record Position(long rowsSeen, long place, byte[] group) {
    static final Position START = new Position(0, 0, new byte[0]);
  }

  PartitionRanker(Rel.Ranking ranking, long lastPlace, SortedFormat format, Position start) {
    this.ranking = ranking;
    this.lastPlace = lastPlace;
    this.format = format;
    rowsSeen = start.rowsSeen;
    place = start.place;
    peerPrefix = start.group;
  }

  Position position() {
    return new Position(rowsSeen, place, peerPrefix);
  }

  /** Returns how the rows start that tie with the last one. */
  byte[] group() {
    return peerPrefix;
  }

  /** Returns the place of the first of the next row's copies. */
  long place(BytesVector rows, int row, long copies) {
    if (ranking == Rel.Ranking.ROW_NUMBER) {
      place = rowsSeen + 1;
    } else if (rowsSeen == 0 || !isIn(peerPrefix, rows, row)) {
      peerPrefix = format.peerPrefix(rows, row);
      place = ranking == Rel.Ranking.RANK ? rowsSeen + 1 : place + 1;
    }
    rowsSeen = Math.addExact(rowsSeen, copies);
    return place;
  }

  /** Tells whether all further rows lie beyond the last place that is wanted. */
  boolean isDone() {
    return ranking == Rel.Ranking.ROW_NUMBER ? rowsSeen >= lastPlace : place > lastPlace;
  }

  static boolean isIn(byte[] group, BytesVector rows, int row) {
    return rows.lengths[row] >= group.length
        && Words.equal(group, 0, rows.data, rows.starts[row], group.length);
  }
}
