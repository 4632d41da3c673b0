package io.tidemark.types.codec;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.Json;
import io.tidemark.types.JsonWriter;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keys: strings that, as unsigned bytes, sort as their rows do, and of which none is a prefix of
 * another. Values that are equal in SQL give equal bytes: 1.0 and 1.00, -0 and 0, an integer and a
 * bigint. Decoding returns one of the equal values; see {@link #isLossless}.
 *
 * <p>NULL is the byte 00 or ff, with which no value starts. A descending integer is stored as its
 * complement, and any other descending value has all bytes inverted.
 */
public final class KeyCodec extends TupleCodec {
  private static final byte NULL_FIRST = 0;
  private static final byte NULL_LAST = -1;
  private static final int END = TextKeys.END;
  private static final byte PRESENT = 0x02;

  public KeyCodec(List<Field> fields) {
    super(fields);
  }

  /** Returns the codec of all columns, ascending. */
  public static KeyCodec of(List<SqlType> types) {
    return new KeyCodec(Field.all(types));
  }

  /** Returns the codec of some columns of rows with these types, ascending. */
  public static KeyCodec of(List<SqlType> types, List<Integer> columns) {
    return new KeyCodec(Field.of(types, columns));
  }

  /**
   * Tells whether decoded values print as the originals did. A numeric without a declared scale
   * loses trailing zeros, -0 its sign, and an interval the split of its span into parts.
   */
  public static boolean isLossless(SqlType type) {
    return switch (type.kind()) {
      case NUMERIC -> type.precision() != SqlType.ANY;
      case REAL, DOUBLE, INTERVAL, JSONB -> false;
      case ARRAY -> isLossless(requireNonNull(type.element()));
      default -> true;
    };
  }

  @Override
  long flipOf(Field field) {
    return field.descending() ? -1 : 0;
  }

  @Override
  int maxBytes(Vector column, int row) {
    if (column instanceof LongVector || column.nulls[row]) {
      return Varints.MAX_BYTES;
    }
    if (column instanceof BytesVector bytes) {
      return TextKeys.maxBytes(bytes.lengths[row]);
    }
    if (column instanceof DecimalVector decimals) {
      return NumericKeys.maxBytes(decimals, row);
    }
    if (column instanceof ObjectVector objects && objects.values[row] instanceof Vector array) {
      return IntStream.range(0, array.size).map(i -> 1 + maxBytes(array, i)).sum() + 1;
    }
    if (column instanceof ObjectVector objects && objects.values[row] instanceof Json json) {
      return JsonKeys.maxBytes(json);
    }
    return 2 * Varints.MAX_BYTES;
  }

  @Override
  int write(Field field, Vector column, int row, byte[] data, int at) {
    if (column.nulls[row]) {
      data[at] = field.nullsFirst() ? NULL_FIRST : NULL_LAST;
      return at + 1;
    }
    if (column instanceof LongVector longs) {
      return Varints.write(data, at, longs.values[row] ^ flipOf(field));
    }
    int end = writeOther(field, column, row, data, at);
    if (field.descending()) {
      invert(data, at, end);
    }
    return end;
  }

  @Override
  int writeUsual(Field field, Vector column, int count, byte[] data, int[] cursors, int first) {
    if (field.descending() || column.hasNulls || !(column instanceof BytesVector strings)) {
      return 0;
    }
    for (int i = 0; i < count; i++) {
      cursors[first + i] = TextKeys.write(strings, i, data, cursors[first + i]);
    }
    return count;
  }

  private int writeOther(Field field, Vector column, int row, byte[] data, int at) {
    if (column instanceof BytesVector bytes) {
      return TextKeys.write(bytes, row, data, at);
    }
    if (column instanceof DecimalVector decimals) {
      return NumericKeys.write(decimals, row, data, at);
    }
    if (column instanceof DoubleVector doubles) {
      return Varints.write(data, at, sortable(Double.doubleToLongBits(doubles.values[row] + 0.0)));
    }
    Object value = ((ObjectVector) column).values[row];
    if (value instanceof Interval interval) {
      int next = Varints.write(data, at, Timestamps.spanDays(interval));
      return Varints.write(data, next, Timestamps.microsOfDay(interval.micros()));
    }
    if (value instanceof Json json) {
      return JsonKeys.write(json, data, at);
    }
    Vector array = (Vector) value;
    Field element = elementOf(field);
    for (int i = 0; i < array.size; i++) {
      data[at] = PRESENT;
      at = write(element, array, i, data, at + 1);
    }
    data[at] = END;
    return at + 1;
  }

  @Override
  int read(Field field, byte[] data, int at, Vector into) {
    if (data[at] == NULL_FIRST || data[at] == NULL_LAST) {
      into.addNull();
      return at + 1;
    }
    if (into instanceof LongVector longs) {
      longs.add(Varints.read(data, at) ^ flipOf(field));
      return Varints.skip(data, at);
    }
    if (field.descending()) {
      return readDescending(field, data, at, into);
    }
    return readOther(field, data, at, into);
  }

  @Override
  int readUsual(Field field, byte[] data, int[] cursors, int count, Vector into) {
    if (field.descending() || !(into instanceof BytesVector || into instanceof DecimalVector)) {
      return 0;
    }
    for (int i = 0; i < count; i++) {
      int at = cursors[i];
      if (at < 0 || !Varints.startsAt(data, at)) {
        into.addNull();
        cursors[i] = at < 0 ? at : at + 1;
      } else if (into instanceof BytesVector strings) {
        cursors[i] = TextKeys.read(data, at, strings);
      } else {
        cursors[i] = NumericKeys.read(field.type(), data, at, (DecimalVector) into);
      }
    }
    return count;
  }

  private int readDescending(Field field, byte[] data, int at, Vector into) {
    // A value's length is known only once it is read, so invert ever longer copies until one holds
    // it.
    Field ascending = Field.ascending(0, field.type());
    for (int length = 32; ; length *= 4) {
      byte[] copy = Arrays.copyOfRange(data, at, at + Math.min(length, data.length - at));
      invert(copy, 0, copy.length);
      try {
        return at + read(ascending, copy, 0, into);
      } catch (IndexOutOfBoundsException tooShort) {
        if (copy.length < length) {
          throw tooShort;
        }
      }
    }
  }

  private int readOther(Field field, byte[] data, int at, Vector into) {
    if (into instanceof BytesVector bytes) {
      return TextKeys.read(data, at, bytes);
    }
    if (into instanceof DecimalVector decimals) {
      return NumericKeys.read(field.type(), data, at, decimals);
    }
    if (into instanceof DoubleVector doubles) {
      doubles.add(Double.longBitsToDouble(sortable(Varints.read(data, at))));
      return Varints.skip(data, at);
    }
    if (field.type().kind() == SqlType.Kind.INTERVAL) {
      int next = Varints.skip(data, at);
      ((ObjectVector) into).add(intervalOf(Varints.read(data, at), Varints.read(data, next)));
      return Varints.skip(data, next);
    }
    if (field.type().kind() == SqlType.Kind.JSONB) {
      JsonWriter json = new JsonWriter();
      int end = JsonKeys.read(data, at, json);
      ((ObjectVector) into).add(json.toJson());
      return end;
    }
    Field element = elementOf(field);
    Vector array = Vector.of(element.type());
    while (data[at] != END) {
      at = read(element, data, at + 1, array);
    }
    ((ObjectVector) into).add(array);
    return at + 1;
  }

  @Override
  int skip(Field field, byte[] data, int at) {
    if (data[at] == NULL_FIRST || data[at] == NULL_LAST) {
      return at + 1;
    }
    return switch (field.type().kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          Varints.skip(data, at);
      case TEXT, VARCHAR, BYTEA, UUID ->
          field.descending() ? super.skip(field, data, at) : TextKeys.skip(data, at);
      case NUMERIC -> field.descending() ? super.skip(field, data, at) : NumericKeys.skip(data, at);
      default -> super.skip(field, data, at);
    };
  }

  private static Interval intervalOf(long days, long micros) {
    if (days < 0 && micros > 0) {
      days++;
      micros -= Timestamps.MICROS_PER_DAY;
    }
    int months =
        days == (int) days
            ? 0
            : Math.clamp(days / Timestamps.DAYS_PER_MONTH, Integer.MIN_VALUE, Integer.MAX_VALUE);
    days -= (long) months * Timestamps.DAYS_PER_MONTH;
    int wholeDays = Math.clamp(days, Integer.MIN_VALUE, Integer.MAX_VALUE);
    return new Interval(months, wholeDays, micros + (days - wholeDays) * Timestamps.MICROS_PER_DAY);
  }

  /** Maps a double's bits to a long in the same order. It is its own inverse. */
  private static long sortable(long bits) {
    return bits ^ ((bits >> 63) & Long.MAX_VALUE);
  }

  private static void invert(byte[] data, int from, int to) {
    for (int i = from; i < to; i++) {
      data[i] = (byte) ~data[i];
    }
  }
}
