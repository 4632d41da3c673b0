package io.tidemark.types.codec;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns some columns of a batch into one string of bytes for each row, and back, a column at a
 * time. A string is its fields' encodings one after another, so strings can be joined and a prefix
 * can be decoded alone. Codecs hold no state and are safe from any thread.
 */
public abstract sealed class TupleCodec permits KeyCodec, RowCodec {
  final Field[] fields;

  TupleCodec(List<Field> fields) {
    this.fields = fields.toArray(Field[]::new);
  }

  /** Returns the types of the fields, which are those of the vectors that decoding fills. */
  public final List<SqlType> types() {
    return Arrays.stream(fields).map(Field::type).toList();
  }

  /** Appends one string for each row of the batch. */
  public final void encode(Batch batch, BytesVector into) {
    encode(batch.columns(), null, batch.size(), into);
  }

  /**
   * Appends one string for each of {@code rows[0..count)}, or with null for the first {@code count}
   * rows. The strings may have gaps between them in {@code into.data}.
   */
  public final void encode(Vector[] columns, int @Nullable [] rows, int count, BytesVector into) {
    int first = into.size;
    into.reserve(first + count);
    if (fields.length == 1
        && rows == null
        && columns[fields[0].column()] instanceof LongVector longs
        && !longs.hasNulls) {
      encodeLongs(longs.values, count, flipOf(fields[0]), into);
      return;
    }
    int[] starts = into.starts;
    // Until the last loop, a row's length holds first its upper bound and then its write position.
    int[] cursors = into.lengths;
    Arrays.fill(cursors, first, first + count, 0);
    int fixedBytes = 0;
    for (Field field : fields) {
      Vector column = columns[field.column()];
      if (column instanceof LongVector) {
        fixedBytes += Varints.MAX_BYTES;
        continue;
      }
      for (int i = 0; i < count; i++) {
        cursors[first + i] += maxBytes(column, rows == null ? i : rows[i]);
      }
    }
    int end = into.used;
    for (int i = first; i < first + count; i++) {
      starts[i] = end;
      end = Math.addExact(end, fixedBytes + cursors[i]);
      cursors[i] = starts[i];
    }
    into.reserveBytes(end - into.used);
    byte[] data = into.data;
    for (Field field : fields) {
      Vector column = columns[field.column()];
      if (column instanceof LongVector longs && !longs.hasNulls) {
        long flip = flipOf(field);
        for (int i = 0; i < count; i++) {
          cursors[first + i] =
              Varints.write(
                  data, cursors[first + i], longs.values[rows == null ? i : rows[i]] ^ flip);
        }
        continue;
      }
      for (int i = rows == null ? writeUsual(field, column, count, data, cursors, first) : 0;
          i < count;
          i++) {
        cursors[first + i] =
            write(field, column, rows == null ? i : rows[i], data, cursors[first + i]);
      }
    }
    for (int i = first; i < first + count; i++) {
      cursors[i] -= starts[i];
    }
    into.used = end;
    into.size += count;
  }

  /** Writes the leading values for which it has a quicker loop, and counts them. */
  int writeUsual(Field field, Vector column, int count, byte[] data, int[] cursors, int first) {
    return 0;
  }

  /** Appends the string of one row, without the set-up that pays for many. */
  public final void encodeRow(Vector[] columns, int row, BytesVector into) {
    int written = 0;
    for (Field field : fields) {
      Vector column = columns[field.column()];
      into.reserveBytes(Math.addExact(written, maxBytes(column, row)));
      written = write(field, column, row, into.data, into.used + written) - into.used;
    }
    into.addWritten(written);
  }

  /**
   * Appends the value of one field that starts at a position, and returns the position after it.
   */
  public final int decodeField(int field, byte[] data, int at, Vector into) {
    return read(fields[field], data, at, into);
  }

  /** Returns only that position. */
  public final int skipField(int field, byte[] data, int at) {
    return skip(fields[field], data, at);
  }

  /** Encodes the commonest key, one integer, in one pass. */
  private static void encodeLongs(long[] values, int count, long flip, BytesVector into) {
    into.reserveBytes(count * Varints.MAX_BYTES);
    int first = into.size;
    int at = into.used;
    byte[] data = into.data;
    int[] starts = into.starts;
    int[] lengths = into.lengths;
    for (int i = 0; i < count; i++, at += Varints.MAX_BYTES) {
      starts[first + i] = at;
      lengths[first + i] = Varints.write(data, at, values[i] ^ flip) - at;
    }
    into.used = at;
    into.size += count;
  }

  /**
   * Sets {@code lengths[0..from.size)} to how many bytes the fields take at each string's start.
   */
  public final void measure(BytesVector from, int[] lengths) {
    System.arraycopy(from.starts, 0, lengths, 0, from.size);
    decodeAt(from.data, lengths, from.size, new Vector[fields.length]);
    for (int row = 0; row < from.size; row++) {
      lengths[row] -= from.starts[row];
    }
  }

  /** Decodes all strings, as {@link #decode(BytesVector, int[], int, Vector[])} does. */
  public final void decode(BytesVector from, @Nullable Vector[] into) {
    decode(from, null, from.size, into);
  }

  /**
   * Appends the fields of the strings {@code rows[0..count)}, or with null of the first {@code
   * count}. A NULL string gives a NULL in every field.
   *
   * @param into one vector for each field. Fields whose vector is null or missing are skipped.
   */
  public final void decode(
      BytesVector from, int @Nullable [] rows, int count, @Nullable Vector[] into) {
    int[] cursors = new int[count];
    for (int i = 0; i < count; i++) {
      int row = rows == null ? i : rows[i];
      cursors[i] = from.nulls[row] ? -1 : from.starts[row];
    }
    decodeAt(from.data, cursors, count, into);
  }

  /**
   * Decodes strings that start at the positions {@code cursors[0..count)}, and moves each position
   * past the first {@code into.length} fields. A negative position gives NULLs.
   */
  public final void decodeAt(byte[] data, int[] cursors, int count, @Nullable Vector[] into) {
    for (int f = 0; f < into.length; f++) {
      Field field = fields[f];
      Vector column = into[f];
      if (column == null) {
        skipAll(field, data, cursors, count);
        continue;
      }
      column.reserve(column.size + count);
      if (column instanceof LongVector longs) {
        readLongs(data, cursors, count, flipOf(field), longs);
      } else {
        readAll(field, data, cursors, count, column);
      }
    }
  }

  private void readAll(Field field, byte[] data, int[] cursors, int count, Vector into) {
    for (int i = readUsual(field, data, cursors, count, into); i < count; i++) {
      if (cursors[i] < 0) {
        into.addNull();
      } else {
        cursors[i] = read(field, data, cursors[i], into);
      }
    }
  }

  /**
   * Reads the leading values for which it has a quicker loop than {@link #read}, and counts them.
   */
  int readUsual(Field field, byte[] data, int[] cursors, int count, Vector into) {
    return 0;
  }

  private void skipAll(Field field, byte[] data, int[] cursors, int count) {
    for (int i = skipUsual(field, data, cursors, count); i < count; i++) {
      cursors[i] = cursors[i] < 0 ? -1 : skip(field, data, cursors[i]);
    }
  }

  /** Does the same for {@link #skip}. */
  int skipUsual(Field field, byte[] data, int[] cursors, int count) {
    return switch (field.type().kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          skipLongs(data, cursors, count);
      default -> 0;
    };
  }

  private static int skipLongs(byte[] data, int[] cursors, int count) {
    int i = 0;
    for (; i < count && cursors[i] >= 0; i++) {
      int at = cursors[i];
      cursors[i] = Varints.startsAt(data, at) ? Varints.skip(data, at) : at + 1;
    }
    return i;
  }

  private static void readLongs(byte[] data, int[] cursors, int count, long flip, LongVector into) {
    int first = into.size;
    for (int i = 0; i < count; i++) {
      int at = cursors[i];
      if (at < 0 || !Varints.startsAt(data, at)) {
        into.setNull(first + i);
        cursors[i] = at < 0 ? at : at + 1;
      } else {
        into.values[first + i] = Varints.read(data, at) ^ flip;
        cursors[i] = Varints.skip(data, at);
      }
    }
    into.size += count;
  }

  /** Returns the bits that are inverted in a long before it is written. */
  abstract long flipOf(Field field);

  /** Returns how many bytes {@link #write} may touch. */
  abstract int maxBytes(Vector column, int row);

  /** Returns the position after the value, as {@link #read} and {@link #skip} do. */
  abstract int write(Field field, Vector column, int row, byte[] data, int at);

  abstract int read(Field field, byte[] data, int at, Vector into);

  int skip(Field field, byte[] data, int at) {
    return read(field, data, at, Vector.of(field.type()));
  }

  static Field elementOf(Field array) {
    return Field.ascending(0, requireNonNull(array.type().element()));
  }
}
