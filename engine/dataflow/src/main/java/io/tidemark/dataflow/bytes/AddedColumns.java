package io.tidemark.dataflow.bytes;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.Varints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns that were added to a relation that already had rows. Their values follow a row's
 * other bytes, after their number, up to the last that differs from what older rows hold. An older
 * row's bytes therefore stay its only encoding, which matters where they are its key. It belongs to
 * one thread.
 */
final class AddedColumns {
  private final int first;
  private final List<RowCodec> codecs = new ArrayList<>();
  private final List<Vector> earlier = new ArrayList<>();
  private final BytesVector earlierBytes = new BytesVector();
  private final List<BytesVector> encoded = new ArrayList<>();
  private final BytesVector extended = new BytesVector();
  private final Vector[] columns;
  private final int[] cursor = new int[1];

  /** Takes the columns from {@code first} on, given what older rows hold in each. */
  AddedColumns(int first, List<Expr.Literal> values) {
    this.first = first;
    columns = Batch.vectorsOf(values.stream().map(Expr::type).toList());
    for (Expr.Literal value : values) {
      codecs.add(RowCodec.of(List.of(value.type())));
      earlier.add(Evaluator.valueOf(value));
      codecs.getLast().encode(new Vector[] {earlier.getLast()}, null, 1, earlierBytes);
      encoded.add(new BytesVector());
    }
  }

  boolean has(int column) {
    return column >= first && column < first + columns.length;
  }

  /** Returns where a column is decoded into. */
  Vector column(int column) {
    return columns[column - first];
  }

  /** Returns some rows' encodings with these columns after them. */
  BytesVector extend(BytesVector starts, Vector[] from, int @Nullable [] rows, int count) {
    for (int column = 0; column < columns.length; column++) {
      encoded.get(column).clear();
      codecs
          .get(column)
          .encode(new Vector[] {from[first + column]}, rows, count, encoded.get(column));
    }
    extended.clear();
    for (int row = 0; row < count; row++) {
      int stored = columns.length;
      while (stored > 0
          && Arrays.equals(encoded.get(stored - 1).bytes(row), earlierBytes.bytes(stored - 1))) {
        stored--;
      }
      int length = starts.lengths[row] + Varints.MAX_BYTES;
      for (int column = 0; column < stored; column++) {
        length += encoded.get(column).lengths[row];
      }
      extended.reserveBytes(length);
      int at = copy(starts, row, extended.used);
      at = stored == 0 ? at : Varints.write(extended.data, at, stored);
      for (int column = 0; column < stored; column++) {
        at = copy(encoded.get(column), row, at);
      }
      extended.addWritten(at - extended.used);
    }
    return extended;
  }

  private int copy(BytesVector from, int row, int at) {
    System.arraycopy(from.data, from.starts[row], extended.data, at, from.lengths[row]);
    return at + from.lengths[row];
  }

  /** Decodes the columns from where each row's others have ended, and moves the cursors on. */
  void decode(BytesVector from, int @Nullable [] rows, int[] cursors, int count) {
    for (Vector column : columns) {
      column.clear();
    }
    for (int i = 0; i < count; i++) {
      int row = rows == null ? i : rows[i];
      long stored = 0;
      cursor[0] = cursors[i];
      // No number starts with a zero byte, so that begins something else.
      if (!from.nulls[row]
          && cursors[i] < from.starts[row] + from.lengths[row]
          && from.data[cursors[i]] != 0) {
        stored = Varints.read(from.data, cursors[i]);
        cursor[0] = Varints.skip(from.data, cursors[i]);
      }
      for (int column = 0; column < columns.length; column++) {
        if (column < stored) {
          codecs.get(column).decodeAt(from.data, cursor, 1, new Vector[] {columns[column]});
        } else {
          columns[column].addFrom(earlier.get(column), 0);
        }
      }
      cursors[i] = cursor[0];
    }
  }
}
