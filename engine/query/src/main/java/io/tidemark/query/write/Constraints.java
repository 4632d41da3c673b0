package io.tidemark.query.write;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.operator.Shape;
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
  /** Stored rows may be far longer than a request's, so only this many are fetched at once. */
  static final int FETCHED_ROWS = 32;

  private final Relation.Table table;
  private final StoredLayout layout;
  private final KeyCodec keyCodec;

  Constraints(Relation.Table table) {
    this.table = table;
    this.layout = StoredLayouts.of(table);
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

      int[] keyNumbers = new int[rows.size()];
      numbers.intern(keys, keyNumbers);
      BytesVector some = new BytesVector();
      BytesVector existing = new BytesVector();
      for (int row = 0; row < rows.size(); row++) {
        if (row % FETCHED_ROWS == 0) {
          some.clear();
          existing.clear();
          for (int i = row; i < Math.min(rows.size(), row + FETCHED_ROWS); i++) {
            some.addFrom(keys, i);
          }
          stored.get(layout.table(), some, existing);
        }
        int key = keyNumbers[row];
        if (taken.get(key) || (key >= freed && !existing.isNull(row % FETCHED_ROWS))) {
          throw duplicateKey(rows, row);
        }
        taken.set(key);
      }
    });
  }

  /** Checks that rows which a transaction saw at its epoch are still stored, just as they were. */
  void checkUnchanged(RowLog seen, ShardReader stored) {
    // A table without a key can repeat rows, and must still have as many copies of each.
    KeyTable numbers = new KeyTable();
    int[] copies = new int[Math.toIntExact(seen.rowCount())];
    seen.batches()
        .forEach(rows -> {
          int[] keyNumbers = new int[rows.size()];
          numbers.intern(layout.keysOf(rows), keyNumbers);
          Batch current = currentVersions(rows, stored);
          if (!areEqual(rows, current)
              || IntStream.range(0, rows.size())
                  .anyMatch(row -> ++copies[keyNumbers[row]] > current.weight(row))) {
            throw conflict();
          }
        });
  }

  /** Returns what is now stored under the keys of some rows, and fails if any of them is gone. */
  private Batch currentVersions(Batch rows, ShardReader stored) {
    BytesVector keys = layout.keysOf(rows);
    Batch current =
        layout.newDecoder(Shape.whole(table.types()).needed()).decode(keys, get(stored, keys));
    if (current.size() != rows.size()) {
      throw conflict();
    }
    return current;
  }

  /** Compares rows without their weights. */
  private boolean areEqual(Batch some, Batch others) {
    RowCodec codec = RowCodec.of(table.types());
    return Arrays.equals(
        codec.encodeBatch(new Batch(some.columns(), some.size())),
        codec.encodeBatch(new Batch(others.columns(), others.size())));
  }

  static SqlException conflict() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
  }

  SqlException duplicateKey(Batch rows, int row) {
    List<Integer> key = table.primaryKey();
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"%s\": key (%s)=%s already exists"
            .formatted(
                table.keyName(),
                key.stream()
                    .map(column -> table.columns().get(column).name())
                    .collect(Collectors.joining(", ")),
                TextFormat.formatRow(
                    keyCodec.types(), key.stream().map(rows::column).toArray(Vector[]::new), row)));
  }

  BytesVector get(ShardReader stored, BytesVector keys) {
    BytesVector values = new BytesVector();
    stored.get(layout.table(), keys, values);
    return values;
  }
}
