package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.util.BitSet;
import java.util.List;

/**
 * A view whose rows are only ever added. They are stored as {@link Chunks}, under the columns that
 * pick their shard and a rising number.
 */
record ChunkedLayout(Relation relation, TableId table, Distribution placement)
    implements StoredLayout {
  @Override
  public List<Integer> keyColumns() {
    return placement.shardColumns();
  }

  @Override
  public boolean hasWholeKey() {
    return false;
  }

  @Override
  public int shardKeyLength() {
    return placement.shardKeyLength();
  }

  @Override
  public RowReader newReader(BitSet wanted) {
    return RowReader.of(relation, new Chunks(relation.types(), keyOrder()).decoding(wanted));
  }

  @Override
  public BytesVector keysOf(Batch rows) {
    throw new InvariantViolation(
        "the rows of %s do not tell their keys".formatted(relation.name()));
  }

  @Override
  public RowWriter newWriter() {
    throw new InvariantViolation(relation.name() + " is written only by its view");
  }
}
