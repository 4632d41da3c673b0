package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.plan.Rel;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.Varints;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps all its input in an ordered table. For each partition that changes it reads the leading
 * rows before and after, and emits the difference. Where most rows are far from the top, put a
 * {@link CandidateFilter} before it.
 */
public final class TopNOperator implements Operator {
  private static final int MAX_PAGE_ROWS = 1024;

  private final Rel.TopN topN;
  private final TableId table;
  private final long lastPlace;
  private final SortedFormat format;
  private final KeyCodec partitionCodec;
  private final BytesVector partitionKeys = new BytesVector();
  private final KeyTable partitions = new KeyTable();
  private final Tally changes = new Tally();
  private final Tally difference = new Tally();
  private final BytesVector rows = new BytesVector();
  private final BytesVector counts = new BytesVector();
  private byte[] placed = {};

  /** Creates an operator whose state is this ordered table. */
  public TopNOperator(Rel.TopN topN, TableId table) {
    this.topN = topN;
    this.table = table;
    this.lastPlace = lastPlace(topN);
    this.format = new SortedFormat(topN);
    this.partitionCodec = KeyCodec.of(topN.input().types(), topN.partition());
  }

  static long lastPlace(Rel.TopN topN) {
    return topN.offset() + Math.min(topN.limit(), Long.MAX_VALUE - topN.offset());
  }

  @Override
  public void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    Batch input = inputs.getFirst();
    if (input.size() == 0 || topN.limit() == 0) {
      return;
    }
    changes.clear();
    partitions.clear();
    partitionKeys.clear();
    partitionCodec.encode(input, partitionKeys);
    BytesVector encoded = format.encode(input);
    for (int row = 0; row < input.size(); row++) {
      changes.add(encoded, row, input.weight(row));
      partitions.intern(partitionKeys.data, partitionKeys.starts[row], partitionKeys.lengths[row]);
    }
    difference.clear();
    tallyLeaders(state, -1);
    changes.applyTo(table, state);
    tallyLeaders(state, 1);
    difference.emit(format::decode, output);
  }

  private void tallyLeaders(ShardWriter state, int sign) {
    int pageRows = Math.clamp(lastPlace, 1, MAX_PAGE_ROWS);
    for (int partition = 0; partition < partitions.size(); partition++) {
      KeyRange range = KeyRange.prefixed(partitions.keys().bytes(partition));
      Ranker ranker = new Ranker(topN.ranking(), lastPlace, format);
      byte[] after = null;
      do {
        rows.clear();
        counts.clear();
        state.scan(table, range, after, pageRows, rows, counts);
        for (int row = 0; row < rows.size && !ranker.isDone(); row++) {
          long count = Counts.read(counts, row);
          tally(row, ranker.place(rows, row, count), count, sign);
        }
        after = rows.size == pageRows ? rows.bytes(pageRows - 1) : null;
      } while (after != null && !ranker.isDone());
    }
  }

  /** Tallies the copies of a row that lie within the limits. The first has this place. */
  private void tally(int row, long place, long count, int sign) {
    if (topN.ranking() != Rel.Ranking.ROW_NUMBER) {
      if (place > topN.offset() && place <= lastPlace) {
        add(row, place, sign * count);
      }
      return;
    }
    long before = Math.max(place - 1, topN.offset());
    long last = Math.min(place + count - 1, lastPlace);
    if (topN.emitsPlace()) {
      for (long passed = before; passed < last; passed++) {
        add(row, passed + 1, sign);
      }
    } else if (before < last) {
      add(row, place, sign * (last - before));
    }
  }

  private void add(int row, long place, long weight) {
    int length = rows.lengths[row];
    placed = Scratch.atLeast(placed, length + Varints.MAX_BYTES);
    System.arraycopy(rows.data, rows.starts[row], placed, 0, length);
    difference.add(
        placed, 0, topN.emitsPlace() ? Varints.write(placed, length, place) : length, weight);
  }
}
