package io.tidemark.dataflow.bytes;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.RowOrder;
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

  /** For each column, a decoded row that has the value of older rows, or -1. */
  private final int[] rowOfEarlier;

  /** Takes the columns from {@code first} on, given what older rows hold in each. */
  AddedColumns(int first, List<Expr.Literal> values) {
    this.first = first;
    rowOfEarlier = new int[values.size()];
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
    extended.clear();
    Vector[] one = new Vector[1];
    int[] at = new int[1];
    for (int row = 0; row < count; row++) {
      // Row by row, since all of them may share one long value that none has to store.
      at[0] = rows == null ? row : rows[row];
      int stored = 0;
      for (int column = 0; column < columns.length; column++) {
        one[0] = from[first + column];
        encoded.get(column).clear();
        codecs.get(column).encode(one, at, 1, encoded.get(column));
        if (RowOrder.compareBytes(encoded.get(column), 0, earlierBytes, column) != 0) {
          stored = column + 1;
        }
      }
      int length = starts.lengths[row] + Varints.MAX_BYTES;
      for (int column = 0; column < stored; column++) {
        length += encoded.get(column).lengths[0];
      }
      extended.reserveBytes(length);
      int end = copy(starts, row, extended.used);
      end = stored == 0 ? end : Varints.write(extended.data, end, stored);
      for (int column = 0; column < stored; column++) {
        end = copy(encoded.get(column), 0, end);
      }
      extended.addWritten(end - extended.used);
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
    Arrays.fill(rowOfEarlier, -1);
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
          addEarlier(column, i);
        }
      }
      cursors[i] = cursor[0];
    }
  }

  /** The rows of a batch share one copy of a string, which may be long. */
  private void addEarlier(int column, int row) {
    int shared = rowOfEarlier[column];
    if (shared >= 0 && columns[column] instanceof BytesVector strings && !strings.isNull(shared)) {
      strings.addWritten(0);
      strings.starts[row] = strings.starts[shared];
      strings.lengths[row] = strings.lengths[shared];
    } else {
      columns[column].addFrom(earlier.get(column), 0);
      rowOfEarlier[column] = row;
    }
  }
}
