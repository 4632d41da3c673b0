package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.exchange.PartitionedChanges;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.BytesVector;

/** Where a {@link ListedTopN} finds the rows that its lists have no room for. */
public interface Losers {
  /** Takes a row's string without its partition, which lasts only for the call. */
  interface Visitor {
    void accept(byte[] data, int start, int length);
  }

  /** Hears of an epoch's changes, before any of their partitions is read. */
  default void apply(PartitionedChanges changes, ShardWriter state) {}

  /** Visits all rows of a partition, its leaders too. */
  void forEach(byte[] partition, ShardWriter state, Visitor visitor);

  /** Returns losers that need not be stored, because the input is. */
  static Losers in(PartitionRows input, Rel.TopN topN) {
    RowFormat format = RowFormat.ordered(topN.input().types(), TopNOperator.totalOrder(topN));
    return (partition, state, visitor) ->
        input.scan(
            partition,
            state,
            batch -> {
              BytesVector rows = format.encodeWhole(batch.columns(), null, batch.size());
              for (int row = 0; row < rows.size; row++) {
                visitor.accept(
                    rows.data,
                    rows.starts[row] + partition.length,
                    rows.lengths[row] - partition.length);
              }
            });
  }
}
