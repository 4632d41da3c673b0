package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.plan.Rel;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the partitions that have too many leaders to read them all at each change, such as a
 * million ties. Their leaders are summed up in {@link RankSummary}s, and rows after the last
 * segment are not in the output.
 *
 * <p>A change touches only its own segment. Then the summaries tell which other segments' output is
 * out of date, and those are put right for as long as the budget lasts.
 */
public final class LongLists {
  /** A change may read its whole segment, and each turn reads all summaries. */
  public static final int SEGMENT_ROWS = 256;

  /** Segments of wide rows have fewer, but not so few that their summaries would be the burden. */
  private static final int SEGMENT_BYTES = 1 << 20;

  private static final int MIN_SEGMENT_ROWS = 8;

  private final Rel.TopN topN;
  private final long lastPlace;
  private final TableId rows;
  private final RankSummaryTable segments;
  private final NumberedCopies copies;
  private final boolean forgetsLosers;
  private final int segmentRows;
  private final TurnBudget budget;
  private final TopNReader leadingRows;
  private final BytesVector page = new BytesVector();
  private final BytesVector counts = new BytesVector();
  private final WeightSums changes = new WeightSums();
  private boolean anyLong;
  private Consumer<Batch> output = _ -> {};

  /**
   * Creates the lists of an ordered table of rows, whose segments are in another ordered table.
   *
   * @param copies an ordered table for the {@link NumberedCopies}
   * @param forgetsLosers whether a row that has lost its place cannot win it back
   */
  public LongLists(
      Rel.TopN topN,
      TableId rows,
      TableId segments,
      TableId copies,
      boolean forgetsLosers,
      int segmentRows,
      TurnBudget budget) {
    this.topN = topN;
    this.rows = rows;
    this.segments = new RankSummaryTable(segments, topN.ranking());
    this.copies = new NumberedCopies(copies);
    this.forgetsLosers = forgetsLosers;
    this.budget = budget;
    this.segmentRows = segmentRows;
    lastPlace = TopNOperator.lastPlace(topN);
    leadingRows = new TopNReader(topN, rows, new SortedFormat(topN), this.copies);
  }

  NumberedCopies copies() {
    return copies;
  }

  /** Returns whether a partition may have so many distinct leaders without being long. */
  boolean isShort(long leaders, long bytes) {
    return leaders <= 4L * segmentRows && (bytes <= 4L * SEGMENT_BYTES || leaders <= 2);
  }

  /** Returns how many rows of some size make a segment. */
  private int segmentRowsOf(long rowBytes) {
    return (int)
        Math.min(segmentRows, Math.max(MIN_SEGMENT_ROWS, SEGMENT_BYTES / Math.max(1, rowBytes)));
  }

  /** Starts a turn, which {@link #finish} ends. */
  public void begin(ShardWriter state, Consumer<Batch> consumer) {
    output = consumer;
    budget.beginTurn();
    leadingRows.clear();
    anyLong = segments.hasAnyLong(state);
  }

  /** Puts right what the budget covers, and returns whether anything is left. */
  public boolean finish(ShardWriter state) {
    byte[] partition;
    while ((partition = anyLong ? segments.firstUnfinished(state) : null) != null
        && update(partition, state)) {
      segments.setUnfinished(partition, false, state);
    }
    boolean owesCopies =
        topN.emitsPlace() && copies.workOff(leadingRows, budget, state, this::flushIfFull);
    flush();
    return partition != null || owesCopies;
  }

  boolean has(byte[] partition, ShardWriter state) {
    return anyLong && segments.isLong(partition, state);
  }

  /** Takes over a partition whose leaders are all in the output. */
  void adoptShown(byte[] partition, ShardWriter state) {
    adoptHidden(partition, state);
    extend(
        partition,
        new ArrayList<>(),
        PartitionRanker.Position.START,
        PartitionRanker.Position.START,
        0,
        state);
  }

  /** Takes over a partition that has no rows in the output. */
  void adoptHidden(byte[] partition, ShardWriter state) {
    anyLong = true;
    segments.setLong(partition, true, state);
    segments.setUnfinished(partition, true, state);
  }

  /** Notes a change for the next {@link #apply}. */
  void add(BytesVector from, int row, long weight) {
    changes.add(from, row, weight);
    budget.countInput(from.lengths[row] + TurnBudget.ROW_OVERHEAD_BYTES);
  }

  /** Stores the changes that were added, which are all of one partition. */
  void apply(byte[] partition, ShardWriter state) {
    BytesVector strings = changes.strings();
    int[] sorted =
        IntStream.range(0, changes.size())
            .filter(change -> changes.weight(change) != 0)
            .boxed()
            .sorted((a, b) -> Slices.compare(strings, a, b))
            .mapToInt(Integer::intValue)
            .toArray();
    int from = 0;
    byte[] after = null;
    for (RankSummary segment : segments.load(partition, null, state)) {
      if (from == sorted.length) {
        break;
      }
      int to = from;
      while (to < sorted.length && Slices.compare(strings, sorted[to], segment.lastKey) <= 0) {
        to++;
      }
      if (to > from) {
        change(
            partition, after, segment, edits(Arrays.copyOfRange(sorted, from, to), state), state);
      }
      from = to;
      after = segment.lastKey;
    }
    // A retraction above may just have made room for a row after the last segment.
    PartitionRanker.Position covered =
        forgetsLosers && from < sorted.length
            ? endOf(partition, state)
            : PartitionRanker.Position.START;
    int[] tail =
        Arrays.stream(sorted, from, sorted.length)
            .filter(change ->
                !forgetsLosers
                    || leadingRows.newRanker(covered).place(strings, change, 1) <= lastPlace)
            .toArray();
    edits(tail, state).store(rows, state);
    segments.setUnfinished(partition, true, state);
    changes.clear();
  }

  /** Returns the position after a partition's last segment. */
  private PartitionRanker.Position endOf(byte[] partition, ShardWriter state) {
    PartitionRanker.Position end = PartitionRanker.Position.START;
    for (RankSummary segment : segments.load(partition, null, state)) {
      end = segment.after(end);
    }
    return end;
  }

  /** Some rows with their new counts, and by how much those differ from the stored ones. */
  private record Edits(BytesVector keys, BytesVector counts, long[] differences, int moreRows) {
    void store(TableId table, ShardWriter state) {
      state.put(table, keys, counts);
    }
  }

  private Edits edits(int[] chosen, ShardWriter state) {
    BytesVector keys = new BytesVector();
    keys.gather(changes.strings(), chosen, chosen.length);
    counts.clear();
    state.get(rows, keys, counts);
    BytesVector sums = new BytesVector();
    long[] differences = new long[chosen.length];
    int moreRows = 0;
    for (int i = 0; i < chosen.length; i++) {
      long before = Counts.read(counts, i);
      long weight = changes.weight(chosen[i]);
      long after =
          forgetsLosers
              ? Math.max(0, Math.addExact(before, weight))
              : Counts.sum(before, weight, rows);
      Counts.append(sums, after);
      differences[i] = after - before;
      moreRows += Long.signum(after) - Long.signum(before);
    }
    return new Edits(keys, sums, differences, moreRows);
  }

  private void change(
      byte[] partition,
      byte @Nullable [] after,
      RankSummary segment,
      Edits edits,
      ShardWriter state) {
    long moreCopies = Arrays.stream(edits.differences).reduce(0, Math::addExact);
    long first = segment.firstPlace(segment.shown);
    long last =
        segment.lastPlace(segment.shown)
            + (topN.ranking() == Rel.Ranking.ROW_NUMBER ? Math.max(0, moreCopies) : 0);
    boolean hidden = isHidden(first, last);
    if (!IntStream.range(0, edits.keys.size).allMatch(row -> segment.absorbs(edits.keys, row))
        || !(hidden || topN.ranking() != Rel.Ranking.ROW_NUMBER || showsNoPlaces(first, last))) {
      read(partition, after, segment, segment.shown, -1, state);
      edits.store(rows, state);
      summarize(partition, after, segment, 1, state);
      return;
    }
    for (int row = 0; !hidden && row < edits.keys.size; row++) {
      leadingRows.add(edits.keys, row, first, edits.differences[row]);
    }
    edits.store(rows, state);
    segment.resize(edits.moreRows, moreCopies);
    segment.widestRowBytes = Math.max(segment.widestRowBytes, edits.keys.used / edits.keys.size);
    if (segment.distinctRows > 2 * segmentRowsOf(edits.keys.used / edits.keys.size)) {
      summarize(partition, after, segment, 0, state);
    } else {
      segments.save(segment, state);
    }
    flushIfFull();
  }

  private boolean isHidden(long first, long last) {
    return first > lastPlace || last <= topN.offset();
  }

  private boolean showsNoPlaces(long first, long last) {
    return !topN.emitsPlace() && first > topN.offset() && last <= lastPlace;
  }

  /** Reads a segment's rows into the page, and tallies them as of a position. */
  private void read(
      byte[] partition,
      byte @Nullable [] after,
      RankSummary segment,
      PartitionRanker.Position start,
      int sign,
      ShardWriter state) {
    KeyRange range =
        new KeyRange(partition, Arrays.copyOf(segment.lastKey, segment.lastKey.length + 1));
    page.clear();
    counts.clear();
    int limit = 2 * segmentRows + 1;
    for (byte[] from = after; state.scan(rows, range, from, limit, page, counts) == limit; ) {
      from = page.bytes(page.size - 1);
    }
    PartitionRanker ranker = leadingRows.newRanker(start);
    for (int row = 0; sign != 0 && row < page.size; row++) {
      leadingRows.tally(ranker, page, row, Counts.read(counts, row), sign);
    }
  }

  /** Makes a segment's summary anew, and splits it if it has grown large. */
  private void summarize(
      byte[] partition, byte @Nullable [] after, RankSummary old, int sign, ShardWriter state) {
    read(partition, after, old, old.shown, sign, state);
    PartitionRanker ranker = leadingRows.newRanker(old.shown);
    RankSummary piece = new RankSummary(topN.ranking(), old.shown, old.lastKey);
    for (int row = 0; row < page.size; row++) {
      int full = segmentRowsOf(page.lengths[row]);
      if (piece.distinctRows >= full && page.size - row >= full) {
        piece.lastKey = page.bytes(row - 1);
        piece.endBefore(page, row);
        segments.save(piece, state);
        piece = new RankSummary(topN.ranking(), ranker.position(), old.lastKey);
      }
      long count = Counts.read(counts, row);
      var _ = ranker.place(page, row, count);
      piece.append(ranker, count, page.lengths[row]);
    }
    segments.save(piece, state);
    flushIfFull();
  }

  /** Brings a partition's output up to date, unless the budget ends first. */
  private boolean update(byte[] partition, ShardWriter state) {
    List<RankSummary> lastLeading = new ArrayList<>();
    PartitionRanker.Position end = PartitionRanker.Position.START;
    boolean leads = true;
    PartitionRanker.Position lastStart = PartitionRanker.Position.START;
    PartitionRanker.Position start = PartitionRanker.Position.START;
    byte[] after = null;
    for (RankSummary segment : segments.load(partition, null, state)) {
      if (!looksTheSame(segment, start)) {
        if (!budget.isLeft()) {
          return false;
        }
        read(partition, after, segment, segment.shown, -1, state);
        read(partition, after, segment, start, 1, state);
        segment.shown = start;
        segments.save(segment, state);
        payForPage();
      }
      leads &= segment.firstPlace(start) <= lastPlace;
      if (leads) {
        lastLeading.clear();
        lastLeading.add(segment);
        lastStart = start;
        end = segment.after(start);
      }
      after = segment.lastKey;
      start = segment.after(start);
    }
    if (!leads) {
      deleteSegments(partition, lastKeyOf(lastLeading), state);
    }
    if (!extend(partition, lastLeading, lastStart, end, 1, state)
        || (forgetsLosers && !forgetTail(partition, lastLeading, state))) {
      return false;
    }
    if (hasBecomeShort(partition, state)) {
      deleteSegments(partition, null, state);
      segments.setLong(partition, false, state);
    }
    return true;
  }

  private void deleteSegments(byte[] partition, byte @Nullable [] after, ShardWriter state) {
    segments.load(partition, after, state).forEach(segment -> segments.delete(segment, state));
  }

  private boolean hasBecomeShort(byte[] partition, ShardWriter state) {
    long leaders = 0;
    long bytes = 0;
    for (RankSummary segment : segments.load(partition, null, state)) {
      leaders += 2L * segment.distinctRows;
      bytes += 2L * segment.distinctRows * segment.widestRowBytes;
      if (!isShort(leaders, bytes)) {
        return false;
      }
    }
    return true;
  }

  private boolean looksTheSame(RankSummary segment, PartitionRanker.Position start) {
    long oldFirst = segment.firstPlace(segment.shown);
    long oldLast = segment.lastPlace(segment.shown);
    long first = segment.firstPlace(start);
    long last = segment.lastPlace(start);
    return (oldFirst == first && oldLast == last)
        || (isHidden(oldFirst, oldLast) && isHidden(first, last))
        || (showsNoPlaces(oldFirst, oldLast) && showsNoPlaces(first, last));
  }

  /**
   * Covers the leaders after the last segment, and returns whether it has reached their end.
   *
   * @param covered holds the last segment, if there is one
   * @param lastStart the position before the last segment
   * @param sign 1 to add them to the output, or 0 if they are there, which needs no budget
   */
  private boolean extend(
      byte[] partition,
      List<RankSummary> covered,
      PartitionRanker.Position lastStart,
      PartitionRanker.Position end,
      int sign,
      ShardWriter state) {
    PartitionRanker ranker = leadingRows.newRanker(end);
    if (!covered.isEmpty()) {
      covered.getLast().shown = lastStart;
    }
    for (int limit = 1; !ranker.isDone(); limit = segmentRowsOf(page.used / page.size)) {
      if (limit > 1 && sign != 0 && !budget.isLeft()) {
        return false;
      }
      PartitionRanker.Position start = ranker.position();
      boolean more = readAfter(partition, lastKeyOf(covered), limit, state);
      RankSummary open =
          covered.isEmpty()
                  || covered.getLast().distinctRows
                      >= segmentRowsOf(covered.getLast().widestRowBytes)
              ? new RankSummary(topN.ranking(), start, partition)
              : covered.getLast();
      boolean isNew = open.distinctRows == 0;
      int taken = 0;
      while (taken < page.size
          && leadingRows.tally(ranker, page, taken, Counts.read(counts, taken), sign)) {
        open.append(ranker, Counts.read(counts, taken), page.lengths[taken]);
        taken++;
      }
      if (taken > 0) {
        if (isNew) {
          for (RankSummary full : covered) {
            segments.delete(full, state);
            full.endBefore(page, 0);
            segments.save(full, state);
          }
          covered.clear();
          covered.add(open);
        } else {
          segments.delete(open, state);
        }
        open.lastKey = page.bytes(taken - 1);
        segments.save(open, state);
      }
      if (sign != 0) {
        payForPage();
      }
      if (!more || taken < page.size) {
        break;
      }
    }
    return true;
  }

  private boolean forgetTail(byte[] partition, List<RankSummary> covered, ShardWriter state) {
    byte[] after = lastKeyOf(covered);
    boolean more;
    do {
      more = readAfter(partition, after, segmentRows, state);
      after = page.size == 0 ? null : page.bytes(page.size - 1);
      for (int row = 0; row < page.size; row++) {
        counts.setNull(row);
      }
      state.put(rows, page, counts);
      payForPage();
    } while (more && budget.isLeft());
    return !more;
  }

  private static byte @Nullable [] lastKeyOf(List<RankSummary> covered) {
    return covered.isEmpty() ? null : covered.getLast().lastKey;
  }

  /** Reads a page, and returns whether more may follow. */
  private boolean readAfter(
      byte[] partition, byte @Nullable [] after, int limit, ShardWriter state) {
    return state.scanPage(rows, KeyRange.prefixed(partition), after, limit, page, counts);
  }

  private void payForPage() {
    budget.pay(2 * TurnBudget.bytesOf(page));
    flushIfFull();
  }

  private void flushIfFull() {
    if (leadingRows.fillsABatch()) {
      flush();
    }
  }

  private void flush() {
    leadingRows.emit(output);
    leadingRows.clear();
  }
}
