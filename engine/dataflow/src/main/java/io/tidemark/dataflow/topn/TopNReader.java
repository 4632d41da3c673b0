package io.tidemark.dataflow.topn;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.plan.Rel;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the leading rows of partitions from an ordered table, and sums up how the output changes.
 */
final class TopNReader {
  private static final int MAX_PAGE_ROWS = 1024;

  /** Takes a stored row and its number of copies. */
  interface Visitor {
    void accept(BytesVector rows, int row, long count);
  }

  private final Rel.TopN topN;
  private final TableId table;
  private final SortedFormat format;
  private final long lastPlace;
  private final @Nullable NumberedCopies copies;
  private final WeightSums difference = new WeightSums();
  private final BytesVector page = new BytesVector();
  private final BytesVector counts = new BytesVector();
  private final BytesVector moreRows = new BytesVector();
  private final BytesVector moreCounts = new BytesVector();
  private byte[] placed = {};
  private long[] places = {};

  TopNReader(Rel.TopN topN, TableId table, SortedFormat format) {
    this(topN, table, format, null);
  }

  /** Makes a reader that may leave it to others to number the many copies of a row. */
  TopNReader(Rel.TopN topN, TableId table, SortedFormat format, @Nullable NumberedCopies copies) {
    this.copies = copies;
    this.topN = topN;
    this.table = table;
    this.format = format;
    this.lastPlace = TopNOperator.lastPlace(topN);
  }

  void clear() {
    difference.clear();
  }

  /** Returns whether enough has been tallied to be worth emitting. */
  boolean fillsABatch() {
    return difference.size() >= WeightSums.BATCH_ROWS
        || difference.strings().used >= WeightSums.BATCH_BYTES;
  }

  PartitionRanker newRanker() {
    return newRanker(PartitionRanker.Position.START);
  }

  PartitionRanker newRanker(PartitionRanker.Position start) {
    return new PartitionRanker(topN.ranking(), lastPlace, format, start);
  }

  /**
   * Takes a partition's stored leaders out of the output, and shows each to the visitor. If there
   * are many, the long lists get the partition's changes instead, and this returns false.
   *
   * @param encoded the rows of the partitions' batch
   */
  boolean takeBackIfShort(
      PartitionChains partitions,
      int partition,
      BytesVector encoded,
      @Nullable LongLists lists,
      ShardWriter state,
      Visitor visitor) {
    byte[] key = partitions.key(partition);
    if (lists == null) {
      return tallyStored(state, key, null, -1, visitor);
    }
    if (!lists.has(key, state)) {
      if (tallyStored(state, key, lists, -1, visitor)) {
        return true;
      }
      lists.adoptShown(key, state);
    }
    for (int row = partitions.last(partition);
        row != PartitionChains.NONE;
        row = partitions.before(row)) {
      lists.add(encoded, row, partitions.weight(row));
    }
    lists.apply(key, state);
    return false;
  }

  /** Adds a partition's stored leaders to the output, or leaves that to the long lists. */
  void show(byte[] partition, @Nullable LongLists lists, ShardWriter state) {

    if (!tallyStored(state, partition, lists, 1, (_, _, _) -> {})) {
      requireNonNull(lists).adoptHidden(partition, state);
    }
  }

  /**
   * Tallies a partition's stored leaders with this sign, and shows each to the visitor. If there
   * are too many for a short list it does neither, and returns false.
   */
  private boolean tallyStored(
      ShardWriter state, byte[] partition, @Nullable LongLists lists, int sign, Visitor visitor) {
    KeyRange range = KeyRange.prefixed(partition);
    PartitionRanker ranker = newRanker();
    page.clear();
    counts.clear();
    // A ranking with ties is done only once it has seen a loser.
    int limit =
        Math.clamp(lastPlace, 1, MAX_PAGE_ROWS)
            + (topN.ranking() == Rel.Ranking.ROW_NUMBER ? 0 : 1);
    int leaders = 0;
    long bytes = 0;
    for (boolean more = true;
        more && !ranker.isDone();
        limit = Math.min(2 * limit, MAX_PAGE_ROWS)) {
      byte[] after = page.size == 0 ? null : page.bytes(page.size - 1);
      more = state.scanPage(table, range, after, limit, moreRows, moreCounts);
      for (int row = 0; row < moreRows.size; row++) {
        page.addFrom(moreRows, row);
        counts.addFrom(moreCounts, row);
      }
      places = Scratch.atLeast(places, page.size);
      while (leaders < page.size && !ranker.isDone()) {
        places[leaders] = ranker.place(page, leaders, Counts.read(counts, leaders));
        if (places[leaders] <= lastPlace) {
          bytes += page.lengths[leaders++];
        }
      }
      if (lists != null && !lists.isShort(leaders, bytes)) {
        return false;
      }
    }
    for (int row = 0; row < leaders; row++) {
      long count = Counts.read(counts, row);
      tallyAt(places[row], page, row, count, sign);
      visitor.accept(page, row, count);
    }
    return true;
  }

  /**
   * Tallies those copies of a partition's next row that lie within the limits. Returns false if all
   * of them come after the last place.
   */
  boolean tally(PartitionRanker ranker, BytesVector rows, int row, long count, int sign) {
    long place = ranker.place(rows, row, count);
    if (place <= lastPlace && sign != 0) {
      tallyAt(place, rows, row, count, sign);
    }
    return place <= lastPlace;
  }

  private void tallyAt(long place, BytesVector rows, int row, long count, int sign) {
    long before = Math.max(place - 1, topN.offset());
    long last = Math.min(place + count - 1, lastPlace);
    if (topN.ranking() != Rel.Ranking.ROW_NUMBER) {
      if (place > topN.offset()) {
        add(rows, row, place, sign * count);
      }
    } else if (topN.emitsPlace()) {
      if (copies != null && NumberedCopies.areMany(last - before, rows.lengths[row])) {
        copies.add(rows, row, before + 1, last + 1, sign);
        return;
      }
      for (long passed = before; passed < last; passed++) {
        add(rows, row, passed + 1, sign);
      }
    } else if (before < last) {
      add(rows, row, place, sign * (last - before));
    }
  }

  /** Tallies a partition's list of rows. */
  void tally(BytesVector partitions, int partition, List<LeaderList.Entry> entries, int sign) {
    PartitionRanker ranker = newRanker();
    for (int i = 0; i < entries.size() && !ranker.isDone(); i++) {
      LeaderList.Entry entry = entries.get(i);
      page.clear();
      Words.appendJoined(page, partitions, partition, entry.data(), entry.start(), entry.length());
      tally(ranker, page, 0, entry.count(), sign);
    }
  }

  Batch toBatch() {
    return difference.toBatch(format::decode);
  }

  void emit(Consumer<Batch> output) {
    difference.emit(format::decode, output);
  }

  void add(BytesVector rows, int row, long place, long weight) {
    int length = rows.lengths[row];
    placed = Scratch.atLeast(placed, length + Varints.MAX_BYTES);
    System.arraycopy(rows.data, rows.starts[row], placed, 0, length);
    difference.add(
        placed, 0, topN.emitsPlace() ? Varints.write(placed, length, place) : length, weight);
  }
}
