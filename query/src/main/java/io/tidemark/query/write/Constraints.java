package io.tidemark.query.write;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.layout.RowDecoder;
import io.tidemark.dataflow.layout.RowWriter;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Relation;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks changes of one table against its constraints and its stored rows. */
final class Constraints {
  private final Relation.Table table;
  private final StoredLayout layout;
  private final KeyCodec keyCodec;

  Constraints(Relation.Table table) {
    this.table = table;
    this.layout = StoredLayout.of(table);
    this.keyCodec = KeyCodec.of(table.types(), table.primaryKey());
  }

  static void checkNotNull(Relation.Table table, Batch rows) {
    for (int column :
        Stream.concat(table.notNull().stream(), table.primaryKey().stream()).sorted().toList()) {
      Vector values = rows.column(column);
      for (int row = 0; values.hasNulls && row < rows.size(); row++) {
        if (values.isNull(row)) {
          throw new SqlException(
              SqlState.NOT_NULL_VIOLATION,
              "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                  .formatted(table.columns().get(column).name(), table.name()));
        }
      }
    }
  }

  /** Returns each row's primary key, in a new vector. */
  BytesVector keysOf(Batch rows) {
    BytesVector keys = new BytesVector();
    keyCodec.encode(rows, keys);
    return keys;
  }

  /** Checks that the primary key is still unique once all the rows are removed and added. */
  void checkUnique(Stream<Batch> removed, Stream<Batch> added, ShardReader stored) {
    if (table.primaryKey().isEmpty()) {
      return;
    }
    KeyTable numbers = new KeyTable();
    removed.forEach(rows -> numbers.intern(keysOf(rows), new int[rows.size()]));
    int freed = numbers.size();
    BitSet taken = new BitSet();
    added.forEach(rows -> {
      BytesVector keys = keysOf(rows);
      BytesVector existing = get(stored, keys);
      int[] keyNumbers = new int[rows.size()];
      numbers.intern(keys, keyNumbers);
      for (int row = 0; row < rows.size(); row++) {
        int key = keyNumbers[row];
        if (taken.get(key) || (key >= freed && !existing.isNull(row))) {
          throw duplicateKey(rows, row);
        }
        taken.set(key);
      }
    });
  }

  /** Checks that rows which a transaction saw at its epoch are still stored, just as they were. */
  void checkUnchanged(RowLog seen, ShardReader stored) {
    // Storing the rows gives their keys, and the count of each in a table that can repeat rows.
    HeapShard expected = new HeapShard();
    RowWriter writer = layout.newWriter();
    seen.batches().forEach(rows -> writer.write(rows, expected));
    BitSet all = Shape.whole(table.types()).needed();
    RowDecoder before = layout.newDecoder(all);
    RowDecoder now = layout.newDecoder(all);
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    byte[] after = null;
    while (expected.scan(layout.table(), KeyRange.ALL, after, RowSource.BATCH_ROWS, keys, values)
        > 0) {
      if (!covers(now.decode(keys, get(stored, keys)), before.decode(keys, values))) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
      }
      after = keys.bytes(keys.size - 1);
      keys.clear();
      values.clear();
    }
  }

  SqlException duplicateKey(Batch rows, int row) {
    List<Integer> key = table.primaryKey();
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"%s_pkey\": key (%s)=%s already exists"
            .formatted(
                table.name(),
                key.stream()
                    .map(column -> table.columns().get(column).name())
                    .collect(Collectors.joining(", ")),
                TextFormat.formatRow(
                    keyCodec.types(), key.stream().map(rows::column).toArray(Vector[]::new), row)));
  }

  private boolean covers(Batch actual, Batch expected) {
    RowCodec codec = RowCodec.of(table.types());
    return Arrays.equals(
            codec.encodeBatch(new Batch(actual.columns(), actual.size())),
            codec.encodeBatch(new Batch(expected.columns(), expected.size())))
        && IntStream.range(0, actual.size())
            .allMatch(row -> actual.weight(row) >= expected.weight(row));
  }

  private BytesVector get(ShardReader stored, BytesVector keys) {
    BytesVector values = new BytesVector();
    stored.get(layout.table(), keys, values);
    return values;
  }
}
