package io.tidemark.dataflow.layout;

import io.tidemark.plan.Relation;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.util.BitSet;
import java.util.List;

/** A view whose rows are only ever added, stored a few at a time under rising numbers. */
record ChunkedLayout(Relation relation, TableId table) implements StoredLayout {
  @Override
  public List<Integer> keyColumns() {
    return List.of();
  }

  @Override
  public boolean hasWholeKey() {
    return false;
  }

  @Override
  public int shardKeyLength() {
    return Integer.MAX_VALUE;
  }

  @Override
  public RowReader newReader(BitSet wanted) {
    return new ChunkReader(relation.types());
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
