package io.tidemark.types.codec;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.Json;
import io.tidemark.types.LongVector;
import io.tidemark.types.NonFinite;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Rows: compact strings that decode to exactly the values that were encoded.
 *
 * <p>NULL is the byte 00. Integers and a double's bits are {@link Varints}. A numeric is its scale
 * and unscaled value, or a negated scale and two's complement bytes. Bytes, JSON and arrays follow
 * their length.
 */
public final class RowCodec extends TupleCodec {
  private static final byte NULL = 0;

  /** Takes the place of the scale before the digit of a {@link NonFinite}. */
  private static final int NON_FINITE = 64;

  public RowCodec(List<Field> fields) {
    super(fields);
  }

  /** Returns the codec of all columns. */
  public static RowCodec of(List<SqlType> types) {
    return new RowCodec(Field.all(types));
  }

  /** Returns the codec of some columns of rows with these types. */
  public static RowCodec of(List<SqlType> types, List<Integer> columns) {
    return new RowCodec(Field.of(types, columns));
  }

  /** Encodes a whole batch, with its weights, column by column. */
  public byte[] encodeBatch(Batch batch) {
    int size = batch.size();
    long[] weights = batch.weights();
    long bound = Varints.MAX_BYTES * (weights == null ? 2 : 2L + size);
    for (Field field : fields) {
      for (int row = 0; row < size; row++) {
        bound += maxBytes(batch.column(field.column()), row);
      }
    }
    byte[] data = new byte[Math.toIntExact(bound)];
    int at = Varints.write(data, Varints.write(data, 0, size), weights == null ? 0 : 1);
    for (int row = 0; weights != null && row < size; row++) {
      at = Varints.write(data, at, weights[row]);
    }
    for (Field field : fields) {
      Vector column = batch.column(field.column());
      for (int row = 0; row < size; row++) {
        at = write(field, column, row, data, at);
      }
    }
    return Arrays.copyOf(data, at);
  }

  /** Returns how many rows {@link #encodeBatch} wrote. */
  public static int rowCountOf(byte[] batch) {
    return Math.toIntExact(Varints.read(batch, 0));
  }

  /** Decodes what {@link #encodeBatch} wrote, into new vectors. */
  public Batch decodeBatch(byte[] data) {
    return decodeBatch(data, List.of());
  }

  /** Does the same, given a value for each of the last columns in case the batch ends before it. */
  public Batch decodeBatch(byte[] data, List<Vector> fillers) {
    Vector[] columns = new Vector[fields.length];
    Arrays.setAll(columns, f -> Vector.of(fields[f].type()));
    return decodeBatch(data, fillers, columns);
  }

  /** Does the same into a vector for each field, whose contents it replaces. */
  public Batch decodeBatch(byte[] data, List<Vector> fillers, Vector[] columns) {
    int size = rowCountOf(data);
    int at = Varints.skip(data, 0);
    long[] weights = Varints.read(data, at++) == 0 ? null : new long[size];
    for (int row = 0; weights != null && row < size; row++) {
      weights[row] = Varints.read(data, at);
      at = Varints.skip(data, at);
    }
    for (int f = 0; f < fields.length; f++) {
      columns[f].clear();
      columns[f].reserve(size);
      int filler = at < data.length ? -1 : f - fields.length + fillers.size();
      for (int row = 0; row < size; row++) {
        if (filler < 0) {
          at = read(fields[f], data, at, columns[f]);
        } else {
          columns[f].addFrom(fillers.get(filler), 0);
        }
      }
    }
    return new Batch(columns, size, weights);
  }

  @Override
  long flipOf(Field field) {
    return 0;
  }

  @Override
  int maxBytes(Vector column, int row) {
    if (column instanceof LongVector || column.nulls[row]) {
      return Varints.MAX_BYTES;
    }
    if (column instanceof BytesVector bytes) {
      return Varints.MAX_BYTES + bytes.lengths[row];
    }
    if (column instanceof DecimalVector decimals) {
      return decimals.scales[row] == DecimalVector.WIDE
          ? 2 * Varints.MAX_BYTES
              + decimals.getOrStandIn(row).unscaledValue().bitLength() / Byte.SIZE
              + 1
          : 1 + Varints.MAX_BYTES;
    }
    if (column instanceof ObjectVector objects && objects.values[row] instanceof Vector array) {
      return Varints.MAX_BYTES + IntStream.range(0, array.size).map(i -> maxBytes(array, i)).sum();
    }
    if (column instanceof ObjectVector objects && objects.values[row] instanceof Json json) {
      return Varints.MAX_BYTES + json.length();
    }
    return 3 * Varints.MAX_BYTES;
  }

  @Override
  int write(Field field, Vector column, int row, byte[] data, int at) {
    if (column.nulls[row]) {
      data[at] = NULL;
      return at + 1;
    }
    return column instanceof LongVector longs
        ? Varints.write(data, at, longs.values[row])
        : writeOther(field, column, row, data, at);
  }

  private int writeOther(Field field, Vector column, int row, byte[] data, int at) {
    if (column instanceof BytesVector bytes) {
      return writeBytes(bytes.data, bytes.starts[row], bytes.lengths[row], data, at);
    }
    if (column instanceof DecimalVector decimals) {
      if (decimals.scales[row] != DecimalVector.WIDE) {
        at = Varints.write(data, at, decimals.scales[row]);
        return Varints.write(data, at, decimals.unscaled[row]);
      }
      if (!decimals.isFinite(row)) {
        return Varints.write(
            data, Varints.write(data, at, NON_FINITE), decimals.nonFinite(row).digit());
      }
      BigDecimal wide = decimals.get(row);
      byte[] digits = wide.unscaledValue().toByteArray();
      return writeBytes(digits, 0, digits.length, data, Varints.write(data, at, ~wide.scale()));
    }
    if (column instanceof DoubleVector doubles) {
      // Round numbers end in zero bytes, which cost nothing once they lead.
      return Varints.write(
          data, at, Long.reverseBytes(Double.doubleToLongBits(doubles.values[row])));
    }
    Object value = ((ObjectVector) column).values[row];
    if (value instanceof Interval(int months, int days, long micros)) {
      return Varints.write(
          data, Varints.write(data, Varints.write(data, at, months), days), micros);
    }
    if (value instanceof Json json) {
      return writeBytes(json.bytes, json.from, json.length(), data, at);
    }
    Vector array = (Vector) value;
    Field element = elementOf(field);
    at = Varints.write(data, at, array.size);
    for (int i = 0; i < array.size; i++) {
      at = write(element, array, i, data, at);
    }
    return at;
  }

  private static int writeBytes(byte[] bytes, int offset, int length, byte[] data, int at) {
    int start = Varints.write(data, at, length);
    System.arraycopy(bytes, offset, data, start, length);
    return start + length;
  }

  @Override
  int read(Field field, byte[] data, int at, Vector into) {
    if (data[at] == NULL) {
      into.addNull();
      return at + 1;
    }
    long head = Varints.read(data, at);
    int next = Varints.skip(data, at);
    if (into instanceof LongVector longs) {
      longs.add(head);
      return next;
    }
    return readOther(field, head, data, next, into);
  }

  /** Reads the rest of a value whose first varint was {@code head}. */
  private int readOther(Field field, long head, byte[] data, int at, Vector into) {
    if (into instanceof BytesVector bytes) {
      bytes.add(data, at, (int) head);
      return at + (int) head;
    }
    if (into instanceof DecimalVector decimals) {
      long second = Varints.read(data, at);
      int next = Varints.skip(data, at);
      if (head == NON_FINITE) {
        decimals.add(NonFinite.ofDigit(second).standIn());
        return next;
      } else if (head >= 0) {
        decimals.add(second, (int) head);
        return next;
      }
      decimals.add(new BigDecimal(new BigInteger(data, next, (int) second), (int) ~head));
      return next + (int) second;
    }
    if (into instanceof DoubleVector doubles) {
      doubles.add(Double.longBitsToDouble(Long.reverseBytes(head)));
      return at;
    }
    if (field.type().kind() == SqlType.Kind.INTERVAL) {
      int next = Varints.skip(data, at);
      ((ObjectVector) into)
          .add(new Interval((int) head, (int) Varints.read(data, at), Varints.read(data, next)));
      return Varints.skip(data, next);
    }
    if (field.type().kind() == SqlType.Kind.JSONB) {
      ((ObjectVector) into).add(Json.of(Arrays.copyOfRange(data, at, at + (int) head)));
      return at + (int) head;
    }
    Field element = elementOf(field);
    Vector array = Vector.of(element.type());
    for (long i = 0; i < head; i++) {
      at = read(element, data, at, array);
    }
    ((ObjectVector) into).add(array);
    return at;
  }

  @Override
  int skip(Field field, byte[] data, int at) {
    if (data[at] == NULL) {
      return at + 1;
    }
    int next = Varints.skip(data, at);
    return switch (field.type().kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, REAL, DOUBLE ->
          next;
      case TEXT, VARCHAR, BYTEA, UUID, UNKNOWN, JSON, JSONB -> next + (int) Varints.read(data, at);
      case NUMERIC ->
          Varints.skip(data, next)
              + (Varints.read(data, at) < 0 ? (int) Varints.read(data, next) : 0);
      case INTERVAL, ARRAY -> super.skip(field, data, at);
    };
  }

  @Override
  int readUsual(Field field, byte[] data, int[] cursors, int count, Vector into) {
    if (into instanceof BytesVector strings) {
      return readShortStrings(data, cursors, count, strings);
    }
    return into instanceof DecimalVector decimals ? readCompact(data, cursors, count, decimals) : 0;
  }

  private static int readShortStrings(byte[] data, int[] cursors, int count, BytesVector strings) {
    int i = 0;
    for (; i < count && hasSmallHead(data, cursors[i], Byte.MAX_VALUE); i++) {
      int length = Varints.readSmall(data, cursors[i]);
      strings.starts[strings.size + i] = cursors[i] + 1;
      strings.lengths[strings.size + i] = length;
      cursors[i] += 1 + length;
    }
    strings.copySlices(data, i);
    strings.size += i;
    return i;
  }

  private static int readCompact(byte[] data, int[] cursors, int count, DecimalVector decimals) {
    int i = 0;
    for (; i < count && hasSmallHead(data, cursors[i], DecimalVector.MAX_COMPACT_SCALE); i++) {
      int at = cursors[i];
      decimals.set(decimals.size + i, Varints.read(data, at + 1), Varints.readSmall(data, at));
      cursors[i] = Varints.skip(data, at + 1);
    }
    decimals.size += i;
    return i;
  }

  @Override
  int skipUsual(Field field, byte[] data, int[] cursors, int count) {
    int i = 0;
    switch (field.type().kind()) {
      case NUMERIC -> {
        for (; i < count && hasSmallHead(data, cursors[i], NON_FINITE); i++) {
          cursors[i] = Varints.skip(data, cursors[i] + 1);
        }
      }
      case TEXT, VARCHAR, BYTEA, UUID, JSON, JSONB -> {
        for (; i < count && hasSmallHead(data, cursors[i], Byte.MAX_VALUE); i++) {
          cursors[i] += 1 + Varints.readSmall(data, cursors[i]);
        }
      }
      default -> i = super.skipUsual(field, data, cursors, count);
    }
    return i;
  }

  /** Returns whether a value is there, and its first varint lies between zero and a small bound. */
  private static boolean hasSmallHead(byte[] data, int at, int most) {
    return at >= 0 && Integer.compareUnsigned(Varints.readSmall(data, at), most) <= 0;
  }
}
