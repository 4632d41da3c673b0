package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.plan.Rel;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the leading rows of partitions from an ordered table, and sums up how the output changes.
 */
final class Standings {
  private static final int MAX_PAGE_ROWS = 1024;

  /** Takes a stored row and its number of copies. */
  interface Visitor {
    void accept(BytesVector rows, int row, long count);
  }

  private final Rel.TopN topN;
  private final TableId table;
  private final SortedFormat format;
  private final long lastPlace;
  private final Tally difference = new Tally();
  private final BytesVector page = new BytesVector();
  private final BytesVector counts = new BytesVector();
  private byte[] placed = {};

  Standings(Rel.TopN topN, TableId table, SortedFormat format) {
    this.topN = topN;
    this.table = table;
    this.format = format;
    this.lastPlace = TopNOperator.lastPlace(topN);
  }

  void clear() {
    difference.clear();
  }

  Ranker newRanker() {
    return new Ranker(topN.ranking(), lastPlace, format);
  }

  /** Tallies a partition's stored leaders with this sign, and shows each to the visitor. */
  void tallyStored(ShardWriter state, byte[] partition, int sign, Visitor visitor) {
    int pageRows = Math.clamp(lastPlace, 1, MAX_PAGE_ROWS);
    KeyRange range = KeyRange.prefixed(partition);
    Ranker ranker = newRanker();
    byte[] after = null;
    do {
      page.clear();
      counts.clear();
      state.scan(table, range, after, pageRows, page, counts);
      for (int row = 0; row < page.size && !ranker.isDone(); row++) {
        long count = Counts.read(counts, row);
        if (tally(ranker, page, row, count, sign)) {
          visitor.accept(page, row, count);
        }
      }
      after = page.size == pageRows ? page.bytes(pageRows - 1) : null;
    } while (after != null && !ranker.isDone());
  }

  /**
   * Tallies those copies of a partition's next row that lie within the limits. Returns false if all
   * of them come after the last place.
   */
  boolean tally(Ranker ranker, BytesVector rows, int row, long count, int sign) {
    long place = ranker.place(rows, row, count);
    if (place > lastPlace) {
      return false;
    }
    long before = Math.max(place - 1, topN.offset());
    long last = Math.min(place + count - 1, lastPlace);
    if (topN.ranking() != Rel.Ranking.ROW_NUMBER) {
      if (place > topN.offset()) {
        add(rows, row, place, sign * count);
      }
    } else if (topN.emitsPlace()) {
      for (long passed = before; passed < last; passed++) {
        add(rows, row, passed + 1, sign);
      }
    } else if (before < last) {
      add(rows, row, place, sign * (last - before));
    }
    return true;
  }

  /** Tallies a partition's list of rows. */
  void tally(BytesVector partitions, int partition, List<LeaderList.Entry> entries, int sign) {
    Ranker ranker = newRanker();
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

  private void add(BytesVector rows, int row, long place, long weight) {
    int length = rows.lengths[row];
    placed = Scratch.atLeast(placed, length + Varints.MAX_BYTES);
    System.arraycopy(rows.data, rows.starts[row], placed, 0, length);
    difference.add(
        placed, 0, topN.emitsPlace() ? Varints.write(placed, length, place) : length, weight);
  }
}
