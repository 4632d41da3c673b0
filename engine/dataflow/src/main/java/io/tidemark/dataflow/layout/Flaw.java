package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is not known of an upsert source's row. It is stored after the row, in the source and in its
 * indexes. It names the unknown columns rather than the known ones, so that ADD COLUMN changes no
 * byte of it.
 *
 * @param key the row's key as text
 * @param exists whether the key is sure to have a row
 */
public record Flaw(SqlException error, String key, BitSet unknown, boolean exists) {
  /** The first is NULL, which is how neither added columns nor another failed row's error start. */
  private static final List<SqlType> FIELDS =
      List.of(SqlType.TEXT, SqlType.TEXT, SqlType.TEXT, SqlType.BYTEA, SqlType.BOOLEAN);

  static Flaw of(RowReader.FailedRow row) {
    BitSet unknown = new BitSet();
    for (int column = 0; column < row.known().length; column++) {
      unknown.set(column, row.known()[column].size == 0);
    }
    return new Flaw(row.error(), row.key(), unknown, row.exists());
  }

  /** Returns the flaw of a stored row whose columns end at a position, if it has one. */
  public static @Nullable Flaw after(BytesVector stored, int row, int end) {
    int start = StoredNotes.skip(stored, row, end);
    return stored.isNull(row) || start == stored.starts[row] + stored.lengths[row]
        ? null
        : at(stored.data, start);
  }

  static @Nullable Flaw at(byte[] data, int at) {
    if (data[at] != 0) {
      return null;
    }
    Vector[] fields = Batch.vectorsOf(FIELDS);
    RowCodec.of(FIELDS).decodeAt(data, new int[] {at}, 1, fields);
    return new Flaw(
        SqlException.fromText(((BytesVector) fields[1]).text(0)),
        ((BytesVector) fields[2]).text(0),
        BitSet.valueOf(((BytesVector) fields[3]).bytes(0)),
        ((LongVector) fields[4]).values[0] != 0);
  }

  /** Returns one encoded row with this flaw after it. */
  public BytesVector appendedTo(BytesVector row) {
    Vector[] fields = Batch.vectorsOf(FIELDS);
    fields[0].addNull();
    ((BytesVector) fields[1]).add(error.toText());
    ((BytesVector) fields[2]).add(key);
    ((BytesVector) fields[3]).add(unknown.toByteArray());
    ((LongVector) fields[4]).add(exists ? 1 : 0);
    BytesVector tail = new BytesVector();
    RowCodec.of(FIELDS).encode(new Batch(fields, 1), tail);
    BytesVector joined = new BytesVector();
    Words.appendJoined(joined, row, 0, tail.data, tail.starts[0], tail.lengths[0]);
    return joined;
  }

  RowReader.FailedRow of(List<SqlType> types, Batch rows, int row) {
    Vector[] known = Batch.vectorsOf(types);
    for (int column = 0; column < known.length; column++) {
      if (!unknown.get(column)) {
        known[column].addFrom(rows.column(column), row);
      }
    }
    return new RowReader.FailedRow(error, key, known, rows.weight(row), exists);
  }
}
