package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all its input in an ordered table. For each partition that changes it reads the leading
 * rows before and after, and emits the difference. Where most rows are far from the top, put a
 * {@link CandidateFilter} before it.
 */
public final class TopNOperator implements Operator {
  private final Rel.TopN topN;
  private final TableId table;
  private final TopNReader leadingRows;
  private final SortedFormat format;
  private final PartitionChains partitions;
  private final WeightSums changes = new WeightSums();
  private final @Nullable LongLists longLists;

  /** Creates an operator whose state is this ordered table, for partitions with few leaders. */
  public TopNOperator(Rel.TopN topN, TableId table) {
    this(topN, table, null);
  }

  /** Creates an operator that hands over the partitions with many leaders. */
  public TopNOperator(Rel.TopN topN, TableId table, @Nullable LongLists longLists) {
    this.longLists = longLists;
    this.topN = topN;
    this.table = table;
    this.format = new SortedFormat(topN);
    this.leadingRows =
        new TopNReader(topN, table, format, longLists == null ? null : longLists.copies());
    this.partitions = new PartitionChains(topN);
  }

  /** Returns the order, from the partition on, in which only rows equal in every column tie. */
  public static List<SortKey> totalOrder(Rel.TopN topN) {
    return SortKey.total(topN.partition(), topN.order(), topN.input().types().size());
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
    leadingRows.clear();
    partitions.load(input);
    BytesVector encoded = format.encode(input);
    BitSet shortOnes = new BitSet();
    for (int partition = 0; partition < partitions.size(); partition++) {
      if (leadingRows.takeBackIfShort(
          partitions, partition, encoded, longLists, state, (_, _, _) -> {})) {
        shortOnes.set(partition);
        for (int row = partitions.last(partition);
            row != PartitionChains.NONE;
            row = partitions.before(row)) {
          changes.add(encoded, row, input.weight(row));
        }
      }
    }
    changes.applyTo(table, state);
    shortOnes.stream()
        .forEach(partition -> leadingRows.show(partitions.key(partition), longLists, state));
    leadingRows.emit(output);
  }
}
