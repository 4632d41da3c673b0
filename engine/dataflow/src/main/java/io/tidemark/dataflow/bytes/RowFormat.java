package io.tidemark.dataflow.bytes;

import io.tidemark.plan.Expr;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows as two strings: some key columns, which sort and are equal as in SQL, and the rest. The rest
 * repeats the key columns whose exact form a key loses, such as the scale of 1.00. It belongs to
 * one thread.
 */
public final class RowFormat {
  private final List<Integer> key;
  private final List<Integer> rest;
  private final KeyCodec keyCodec;
  private final RowCodec restCodec;
  private final @Nullable AddedColumns added;
  private final boolean hasRest;
  private final Vector[] columns;
  private final Vector[] keyColumns;
  private final Vector[] restColumns;
  private final BytesVector keys = new BytesVector();
  private final BytesVector rests = new BytesVector();
  private final BytesVector joined = new BytesVector();
  private int[] cursors = {};

  public RowFormat(List<SqlType> types, List<Integer> key) {
    this(types, key, KeyCodec.of(types, key), null);
  }

  /**
   * Makes the format of a relation's rows with a key, which may have further columns after its own.
   */
  public static RowFormat of(Relation relation, List<SqlType> types, List<Integer> key) {
    return new RowFormat(
        types,
        key,
        KeyCodec.of(types, key),
        added(relation.columns().size(), relation.addedValues()));
  }

  private static @Nullable AddedColumns added(int width, List<Expr.Literal> values) {
    return values.isEmpty() ? null : new AddedColumns(width - values.size(), values);
  }

  /** Returns the format whose keys sort in the given order. */
  public static RowFormat ordered(List<SqlType> types, List<SortKey> key) {
    return ordered(types, key, List.of());
  }

  /**
   * Does the same for rows whose last columns were added later, given what older rows hold there.
   */
  public static RowFormat ordered(
      List<SqlType> types, List<SortKey> key, List<Expr.Literal> added) {
    return new RowFormat(
        types,
        key.stream().map(SortKey::column).toList(),
        new KeyCodec(SortKey.fields(key, types)),
        added(types.size(), added));
  }

  private RowFormat(
      List<SqlType> types, List<Integer> key, KeyCodec keyCodec, @Nullable AddedColumns added) {
    this.added = added;
    this.key = key;
    rest =
        IntStream.range(0, types.size())
            .filter(column -> !key.contains(column) || !KeyCodec.isLossless(types.get(column)))
            .filter(column -> added == null || !added.has(column))
            .boxed()
            .toList();
    this.keyCodec = keyCodec;
    restCodec = RowCodec.of(types, rest);
    hasRest = !rest.isEmpty() || added != null;
    keyColumns = Batch.vectorsOf(keyCodec.types());
    restColumns = Batch.vectorsOf(restCodec.types());
    columns = new Vector[types.size()];
    Arrays.setAll(
        columns,
        column ->
            added != null && added.has(column)
                ? added.column(column)
                : rest.contains(column)
                    ? restColumns[rest.indexOf(column)]
                    : keyColumns[key.indexOf(column)]);
  }

  /** Returns the columns of the rest, in their order there. */
  public List<Integer> restColumns() {
    return rest;
  }

  /** Returns the keys of {@code rows[0..count)}, or with null of the first rows. */
  public BytesVector encodeKeys(Vector[] from, int @Nullable [] rows, int count) {
    keys.clear();
    keyCodec.encode(from, rows, count, keys);
    return keys;
  }

  public BytesVector encodeRests(Vector[] from, int @Nullable [] rows, int count) {
    rests.clear();
    restCodec.encode(from, rows, count, rests);
    return added == null ? rests : added.extend(rests, from, rows, count);
  }

  /** Returns each row's key followed by its rest. */
  public BytesVector encodeWhole(Vector[] from, int @Nullable [] rows, int count) {
    if (!hasRest) {
      return encodeKeys(from, rows, count);
    }
    BytesVector tails = encodeRests(from, rows, count);
    if (keyColumns.length == 0) {
      return tails;
    }
    encodeKeys(from, rows, count);
    joined.clear();
    for (int row = 0; row < count; row++) {
      Words.appendJoined(joined, keys, row, tails.data, tails.starts[row], tails.lengths[row]);
    }
    return joined;
  }

  /** Decodes some rows from their two strings. The columns are valid until the next decoding. */
  public Vector[] decode(
      BytesVector fromKeys, BytesVector fromRests, int @Nullable [] rows, int count) {
    if (added != null) {
      return decodeToEnds(fromKeys, fromRests, rows, count);
    }
    clearColumns();
    keyCodec.decode(fromKeys, rows, count, keyColumns);
    restCodec.decode(fromRests, rows, count, restColumns);
    return columns;
  }

  /** Does the same, and notes where each rest {@link #endOf ends}. */
  public Vector[] decodeToEnds(
      BytesVector fromKeys, BytesVector fromRests, int @Nullable [] rows, int count) {
    clearColumns();
    keyCodec.decode(fromKeys, rows, count, keyColumns);
    pointAt(fromRests, rows, count);
    decodeRests(fromRests, rows, count, restColumns);
    return columns;
  }

  /** Decodes what {@link #encodeWhole} made. A NULL string gives a row of NULLs. */
  public Vector[] decodeWhole(BytesVector from, int @Nullable [] rows, int count) {
    clearColumns();
    pointAt(from, rows, count);
    keyCodec.decodeAt(from.data, cursors, count, keyColumns);
    decodeRests(from, rows, count, restColumns);
    return columns;
  }

  /** Does the same, but passes over the columns that are not wanted, which stay empty. */
  public Vector[] decodeWhole(BytesVector from, int[] rows, int count, BitSet wanted) {
    clearColumns();
    pointAt(from, rows, count);
    keyCodec.decodeAt(from.data, cursors, count, only(keyColumns, key, wanted));
    decodeRests(from, rows, count, only(restColumns, rest, wanted));
    return columns;
  }

  private static @Nullable Vector[] only(
      Vector[] vectors, List<Integer> theirColumns, BitSet wanted) {
    @Nullable Vector[] some = new Vector[vectors.length];
    for (int i = 0; i < some.length; i++) {
      some[i] = wanted.get(theirColumns.get(i)) ? vectors[i] : null;
    }
    return some;
  }

  private void pointAt(BytesVector from, int @Nullable [] rows, int count) {
    cursors = Scratch.atLeast(cursors, count);
    for (int i = 0; i < count; i++) {
      int row = rows == null ? i : rows[i];
      cursors[i] = from.nulls[row] ? -1 : from.starts[row];
    }
  }

  private void decodeRests(
      BytesVector from, int @Nullable [] rows, int count, @Nullable Vector[] into) {
    restCodec.decodeAt(from.data, cursors, count, into);
    if (added != null) {
      added.decode(from, rows, cursors, count);
    }
  }

  /**
   * Returns where the last {@link #decodeWhole} or {@link #decodeToEnds} stopped reading one of its
   * rows.
   */
  public int endOf(int row) {
    return cursors[row];
  }

  private void clearColumns() {
    for (Vector column : keyColumns) {
      column.clear();
    }
    for (Vector column : restColumns) {
      column.clear();
    }
  }
}
