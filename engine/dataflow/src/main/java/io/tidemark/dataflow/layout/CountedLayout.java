package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relation with no known unique key. The stored key is the whole row, starting with the columns
 * that pick its shard or with an index's key, and the value is how often the row occurs.
 */
record CountedLayout(
    Relation relation, TableId table, Distribution placement, List<SortKey> keyOrder)
    implements StoredLayout {
  @Override
  public List<Integer> keyColumns() {
    return keyOrder.stream().map(SortKey::column).toList();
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
  public Distribution.@Nullable Banded bands() {
    return placement instanceof Distribution.Banded bands ? bands : null;
  }

  @Override
  public RowReader newReader(BitSet wanted) {
    CountedReader reader =
        new CountedReader(relation.types(), keyOrder, relation.addedValues()).decoding(wanted);
    // A view that skips goes without all of a row that its earlier version has stored as failed.
    return RowReader.of(relation, SkippedRows.areKept(relation) ? reader : reader.wanting(wanted));
  }

  @Override
  public BytesVector keysOf(Batch rows) {
    return new CountedRows(relation.types(), keyOrder, relation.addedValues()).encodeRows(rows);
  }

  @Override
  public RowWriter newWriter() {
    CountedRows rows = new CountedRows(relation.types(), keyOrder, relation.addedValues());
    return (changes, state) -> {
      rows.sum(rows.encodeRows(changes), rows.encodeWeights(changes));
      rows.addSumsTo(state, table);
    };
  }
}
