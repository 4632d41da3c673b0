package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A relation with a primary key, which is the stored key. The other columns start the value. */
record KeyedLayout(Relation relation, TableId table, List<Integer> keyColumns, int shardKeyLength)
    implements StoredLayout {
  @Override
  public boolean hasWholeKey() {
    return true;
  }

  @Override
  public RowReader newReader(BitSet wanted) {
    RowFormat format = newFormat();
    if (Upserts.feed(relation)) {
      return new UpsertReader((Relation.Source) relation, format, wanted);
    }
    return new RowReader.OfSingleRows() {
      private int[] entries = {};

      @Override
      public Batch read(BytesVector keys, BytesVector values) {
        entries = IntStream.range(0, values.size).filter(row -> !values.isNull(row)).toArray();
        return new Batch(
            format.decode(keys, values, entries, entries.length).clone(), entries.length);
      }

      @Override
      public int entryOf(int row) {
        return entries[row];
      }
    };
  }

  @Override
  public BytesVector keysOf(Batch rows) {
    return newFormat().encodeKeys(rows.columns(), null, rows.size());
  }

  @Override
  public RowWriter newWriter() {
    RowFormat format = newFormat();
    CountedRows netChanges = new CountedRows(relation.types(), keyOrder());
    return (changes, state) -> {
      if (changes.weights() == null) {
        Vector[] columns = changes.columns();
        state.put(
            table,
            format.encodeKeys(columns, null, changes.size()),
            format.encodeRests(columns, null, changes.size()));
        return;
      }
      // A row may be added and taken away again, so only net changes can be put in order.
      Batch net = netChanges.consolidate(changes);
      int[] removed = IntStream.range(0, net.size()).filter(row -> net.weight(row) < 0).toArray();
      int[] added = IntStream.range(0, net.size()).filter(row -> net.weight(row) > 0).toArray();
      BytesVector nulls = new BytesVector();
      Arrays.stream(removed).forEach(_ -> nulls.addNull());
      state.put(table, format.encodeKeys(net.columns(), removed, removed.length), nulls);
      state.put(
          table,
          format.encodeKeys(net.columns(), added, added.length),
          format.encodeRests(net.columns(), added, added.length));
    };
  }

  private RowFormat newFormat() {
    // An upsert source's added columns and flaws come after the place of the row's record.
    List<SqlType> types =
        Upserts.feed(relation)
            ? Upserts.eventTypes(relation).subList(0, relation.columns().size() + Upserts.OFFSET)
            : relation.types();
    return RowFormat.of(relation, types, keyColumns());
  }
}
