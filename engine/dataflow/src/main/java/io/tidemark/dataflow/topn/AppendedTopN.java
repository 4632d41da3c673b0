package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A top-N over rows that are never retracted, or only to come again in a better place. A row that
 * has lost its place can then never win it back, so the ordered table holds only the leaders, and
 * most rows never reach it.
 */
public final class AppendedTopN implements Operator {
  private static final int NONE = PartitionChains.NONE;

  /**
   * The rows that may lead are sorted and cut when there are this many more than twice those last
   * kept.
   */
  private static final int SLACK = 8;

  private final TableId table;
  private final long lastPlace;
  private final SortedFormat format;
  private final TopNReader leadingRows;
  private final PartitionChains partitions;
  private final CountedRows sums;
  private final @Nullable LongLists longLists;
  private final List<Integer> prefilter = new ArrayList<>();
  private final BytesVector writtenRows = new BytesVector();
  private final BytesVector writtenCounts = new BytesVector();

  /** The input's rows, followed by the stored leaders of the partitions done so far. */
  private BytesVector rows = new BytesVector();

  private long[] counts = {};
  private int inputSize;

  /** Creates an operator whose state is this ordered table, for partitions with few leaders. */
  public AppendedTopN(Rel.TopN topN, TableId table) {
    this(topN, table, null);
  }

  /** Creates an operator that hands over the partitions with many leaders. */
  public AppendedTopN(Rel.TopN topN, TableId table, @Nullable LongLists longLists) {
    this.longLists = longLists;
    this.table = table;
    this.lastPlace = TopNOperator.lastPlace(topN);
    this.format = new SortedFormat(topN);
    this.leadingRows =
        new TopNReader(topN, table, format, longLists == null ? null : longLists.copies());
    this.partitions = new PartitionChains(topN);
    this.sums = new CountedRows(topN.input().types(), List.of());
  }

  @Override
  public void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    Batch input = netted(inputs.getFirst());
    inputSize = input.size();
    if (inputSize == 0) {
      return;
    }
    rows = format.encode(input);
    partitions.load(input);
    counts = Scratch.atLeast(counts, inputSize);
    for (int row = 0; row < inputSize; row++) {
      counts[row] = input.weight(row);
    }
    leadingRows.clear();
    writtenRows.clear();
    writtenCounts.clear();
    for (int partition = 0; partition < partitions.size(); partition++) {
      chooseContenders(partitions.last(partition));
      if (leadingRows.takeBackIfShort(
          partitions, partition, rows, longLists, state, this::addLeader)) {
        settle();
      }
    }
    state.put(table, writtenRows, writtenCounts);
    leadingRows.emit(output);
  }

  /** New rows that are about to be retracted would otherwise beat others, and have them dropped. */
  private Batch netted(Batch changes) {
    return changes.weights() != null
            && IntStream.range(0, changes.size()).anyMatch(row -> changes.weight(row) < 0)
        ? sums.consolidate(changes)
        : changes;
  }

  /** Drops, mostly after one comparison, the new rows that other new rows already beat. */
  private void chooseContenders(int lastRow) {
    prefilter.clear();
    int bestLoser = NONE;
    int kept = 0;
    for (int row = lastRow; row != NONE; row = partitions.before(row)) {
      if (counts[row] > 0 && (bestLoser == NONE || compare(row, bestLoser) < 0)) {
        prefilter.add(row);
        if (prefilter.size() > 2 * kept + SLACK) {
          bestLoser = cutContenders(bestLoser);
          kept = prefilter.size();
        }
      }
    }
    for (int row = lastRow; row != NONE; row = partitions.before(row)) {
      if (counts[row] < 0) {
        prefilter.add(row);
      }
    }
  }

  /** Returns the best row that is known to have no place. */
  private int cutContenders(int bestLoser) {
    prefilter.sort(this::compare);
    PartitionRanker ranker = leadingRows.newRanker();
    for (int i = 0; i < prefilter.size(); i++) {
      int row = prefilter.get(i);
      if (ranker.place(rows, row, counts[row]) > lastPlace) {
        prefilter.subList(i, prefilter.size()).clear();
        return row;
      }
    }
    return bestLoser;
  }

  private void addLeader(BytesVector stored, int row, long count) {
    counts = Scratch.atLeast(counts, rows.size + 1);
    counts[rows.size] = count;
    prefilter.add(rows.size);
    rows.add(stored.data, stored.starts[row], stored.lengths[row]);
  }

  /** Ranks old leaders and new rows together, and notes which to store and which to delete. */
  private void settle() {
    prefilter.sort(this::compare);
    PartitionRanker ranker = leadingRows.newRanker();
    int next = 0;
    while (next < prefilter.size()) {
      int row = prefilter.get(next);
      long count = 0;
      long storedCount = 0;
      do {
        int copy = prefilter.get(next++);
        count = Math.addExact(count, counts[copy]);
        storedCount += copy < inputSize ? 0 : counts[copy];
      } while (next < prefilter.size() && compare(row, prefilter.get(next)) == 0);
      long keptCount = count > 0 && leadingRows.tally(ranker, rows, row, count, 1) ? count : 0;
      if (keptCount != storedCount) {
        writtenRows.add(rows.data, rows.starts[row], rows.lengths[row]);
        Counts.append(writtenCounts, keptCount);
      }
    }
  }

  private int compare(int a, int b) {
    return Slices.compare(rows, a, b);
  }
}
