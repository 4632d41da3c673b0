package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.Field;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view whose table is its aggregate's state. What lies above the aggregate runs at each read. */
record GroupedLayout(
    Relation relation, OperatorNode.Grouping grouping, Pipeline output, ShownKey key)
    implements StoredLayout {
  GroupedLayout(Relation relation, OperatorNode.Grouping grouping, Pipeline output) {
    this(relation, grouping, output, ShownKey.of(output, grouping.spec().keyTypes()));
  }

  @Override
  public TableId table() {
    return grouping.table();
  }

  @Override
  public List<Integer> keyColumns() {
    return key.columns();
  }

  @Override
  public List<SortKey> keyOrder() {
    return SortKey.ascending(keyColumns().subList(0, key.sameBytesCount()));
  }

  @Override
  public KeyEncoder newKeyEncoder(int columnCount, int shardCount) {
    List<Field> stored = Field.all(key.storedTypes().subList(0, columnCount));
    return key.encoder(columnCount, new PrefixEncoder(this, stored, shardCount));
  }

  @Override
  public boolean hasWholeKey() {
    return keyColumns().size() == grouping.spec().keys().size();
  }

  @Override
  public int shardKeyLength() {
    return grouping.input().placement().shardKeyLength();
  }

  @Override
  public Distribution.@Nullable Banded bands() {
    return grouping.input().placement() instanceof Distribution.Banded bands ? bands : null;
  }

  @Override
  public boolean hasFallibleFormulas() {
    return output.expressions().anyMatch(ReuseErrorMasking::canFail);
  }

  @Override
  public RowReader newReader(BitSet wanted) {
    GroupReader reader = new GroupReader(grouping.spec(), output, wanted);
    // A kept aggregate may have groups that the view's own WHERE would never have let in.
    return relation instanceof Relation.View view && view.inheritance() != null
        ? reader.hidingByKey()
        : reader;
  }

  @Override
  public BytesVector keysOf(Batch rows) {
    throw new InvariantViolation(relation.name() + " is no user's table");
  }

  @Override
  public RowWriter newWriter() {
    throw new InvariantViolation(relation.name() + " is written only by its aggregate");
  }
}
