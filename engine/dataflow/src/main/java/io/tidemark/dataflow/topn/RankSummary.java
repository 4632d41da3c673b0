package io.tidemark.dataflow.topn;

import io.tidemark.plan.Rel;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A summary of some neighbouring rows of a partition: those after the previous segment's, up to a
 * last key. With the rows before them, it tells their places without reading them.
 */
final class RankSummary {
  private final Rel.Ranking ranking;

  /** The ranking as of which the output has these rows. It may be out of date. */
  PartitionRanker.Position shown;

  /** The last row, or a shorter key between that and the next. */
  byte[] lastKey;

  int distinctRows;
  long copies;

  /** The length of the longest row that it has got. */
  int widestRowBytes;

  /** Rows that tie form a group. {@code ROW_NUMBER} has none. */
  private int groups;

  private byte[] firstGroup = {};
  private byte[] lastGroup = {};
  private long lastGroupCopies;

  RankSummary(Rel.Ranking ranking, PartitionRanker.Position shown, byte[] lastKey) {
    this.ranking = ranking;
    this.shown = shown;
    this.lastKey = lastKey;
  }

  /** Adds a row after all others, which a ranker has just placed. */
  void append(PartitionRanker ranker, long count, int rowBytes) {
    widestRowBytes = Math.max(widestRowBytes, rowBytes);
    if (ranking != Rel.Ranking.ROW_NUMBER
        && (groups == 0 || !Arrays.equals(lastGroup, ranker.group()))) {
      lastGroup = ranker.group();
      firstGroup = groups++ == 0 ? lastGroup : firstGroup;
      lastGroupCopies = 0;
    }
    resize(1, count);
  }

  /** Shortens the last key as far as the row after it allows, since each turn reads all keys. */
  void endBefore(BytesVector rows, int next) {
    int start = rows.starts[next];
    int end = start + rows.lengths[next];
    int length = 1 + Arrays.mismatch(lastKey, 0, lastKey.length, rows.data, start, end);
    if (length < lastKey.length && start + length < end) {
      lastKey = Arrays.copyOfRange(rows.data, start, start + length);
    }
  }

  /** Returns whether {@link #resize} keeps the summary true when this row comes or goes. */
  boolean absorbs(BytesVector rows, int row) {
    return ranking == Rel.Ranking.ROW_NUMBER
        || (groups == 1 && PartitionRanker.isIn(firstGroup, rows, row));
  }

  void resize(int moreRows, long moreCopies) {
    distinctRows += moreRows;
    copies = Math.addExact(copies, moreCopies);
    lastGroupCopies += moreCopies;
  }

  long firstPlace(PartitionRanker.Position start) {
    if (ranking != Rel.Ranking.ROW_NUMBER
        && Arrays.equals(start.group(), firstGroup)
        && start.rowsSeen() > 0) {
      return start.place();
    }
    return 1 + (ranking == Rel.Ranking.DENSE_RANK ? start.place() : start.rowsSeen());
  }

  long lastPlace(PartitionRanker.Position start) {
    return switch (ranking) {
      case ROW_NUMBER -> start.rowsSeen() + copies;
      case RANK ->
          groups == 1 ? firstPlace(start) : start.rowsSeen() + copies - lastGroupCopies + 1;
      case DENSE_RANK -> firstPlace(start) + groups - 1;
    };
  }

  /** Returns the position after these rows. */
  PartitionRanker.Position after(PartitionRanker.Position start) {
    return new PartitionRanker.Position(start.rowsSeen() + copies, lastPlace(start), lastGroup);
  }

  byte[] encode() {
    List<byte[]> strings = List.of(shown.group(), firstGroup, lastGroup);
    ByteBuffer out =
        ByteBuffer.allocate(
            4 * Long.BYTES
                + 6 * Integer.BYTES
                + strings.stream().mapToInt(string -> string.length).sum());
    out.putLong(shown.rowsSeen()).putLong(shown.place());
    strings.forEach(string -> out.putInt(string.length).put(string));
    return out.putInt(distinctRows)
        .putLong(copies)
        .putInt(groups)
        .putLong(lastGroupCopies)
        .putInt(widestRowBytes)
        .array();
  }

  static RankSummary decode(Rel.Ranking ranking, byte[] lastKey, ByteBuffer in) {
    RankSummary segment =
        new RankSummary(
            ranking, new PartitionRanker.Position(in.getLong(), in.getLong(), string(in)), lastKey);
    segment.firstGroup = string(in);
    segment.lastGroup = string(in);
    segment.distinctRows = in.getInt();
    segment.copies = in.getLong();
    segment.groups = in.getInt();
    segment.lastGroupCopies = in.getLong();
    segment.widestRowBytes = in.hasRemaining() ? in.getInt() : lastKey.length;
    return segment;
  }

  private static byte[] string(ByteBuffer in) {
    byte[] string = new byte[in.getInt()];
    in.get(string);
    return string;
  }
}
