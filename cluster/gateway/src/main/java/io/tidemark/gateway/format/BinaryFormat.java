package io.tidemark.gateway.format;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.types.BytesVector;
import io.tidemark.types.CatalogType;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.InputLimit;
import io.tidemark.types.Interval;
import io.tidemark.types.Json;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TimesOfDay;
import io.tidemark.types.Timestamps;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.WireType;
import io.tidemark.types.text.TextFormat;
import java.util.UUID;

/** Reads and writes values as PostgreSQL's send and receive functions do. */
public final class BinaryFormat {
  /** PostgreSQL counts from the year 2000. */
  private static final long EPOCH_DAY = 10_957;

  private static final int NULL_LENGTH = -1;
  private static final int JSONB_VERSION = 1;

  private BinaryFormat() {}

  /** Writes a value behind its length. */
  public static void write(SqlType type, Vector vector, int row, ByteBuf out) {
    int start = out.writerIndex();
    out.writeInt(NULL_LENGTH);
    if (!vector.isNull(row)) {
      writeValue(type, vector, row, out);
      out.setInt(start, out.writerIndex() - start - Integer.BYTES);
    }
  }

  /** Appends the value that takes all of the bytes. */
  public static void read(SqlType type, ByteBuf value, Vector into) {
    int size = WireType.sizeOf(type);
    if (size >= 0 && size != value.readableBytes()) {
      throw malformed(type);
    }
    try {
      readValue(type, value, into);
    } catch (IndexOutOfBoundsException truncated) {
      throw malformed(type);
    }
    if (value.isReadable()) {
      throw malformed(type);
    }
  }

  static SqlException malformed(SqlType type) {
    return new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "incorrect binary data format for type " + TypeNames.of(type));
  }

  private static void writeValue(SqlType type, Vector vector, int row, ByteBuf out) {
    switch (vector) {
      case LongVector longs -> writeLong(type, longs.values[row], out);
      case DoubleVector doubles when type.kind() == SqlType.Kind.REAL ->
          out.writeFloat((float) doubles.values[row]);
      case DoubleVector doubles -> out.writeDouble(doubles.values[row]);
      case DecimalVector decimals -> BinaryNumerics.write(decimals.getOrStandIn(row), out);
      case BytesVector bytes when type.isPadded() ->
          out.writeBytes(Utf8.padded(type, bytes.bytes(row)));
      case BytesVector bytes -> out.writeBytes(bytes.data, bytes.starts[row], bytes.lengths[row]);
      case ObjectVector objects when objects.values[row] instanceof Interval interval ->
          out.writeLong(interval.micros()).writeInt(interval.days()).writeInt(interval.months());
      case ObjectVector objects when objects.values[row] instanceof Json json ->
          out.writeByte(JSONB_VERSION).writeBytes(json.bytes, json.from, json.length());
      case ObjectVector arrays -> writeArray(type, (Vector) arrays.values[row], out);
    }
  }

  private static void writeLong(SqlType type, long value, ByteBuf out) {
    switch (type.kind()) {
      case BOOLEAN -> out.writeByte((int) value);
      case SMALLINT -> out.writeShort((int) value);
      case INTEGER -> out.writeInt((int) value);
      case DATE ->
          out.writeInt(
              Timestamps.isFinite(value)
                  ? (int) (value - EPOCH_DAY)
                  : Math.clamp(value, Integer.MIN_VALUE, Integer.MAX_VALUE));
      case TIMESTAMP, TIMESTAMPTZ ->
          out.writeLong(
              Timestamps.isFinite(value)
                  ? value - EPOCH_DAY * Timestamps.MICROS_PER_DAY
                  : value > 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
      default -> out.writeLong(value);
    }
  }

  private static void writeArray(SqlType type, Vector array, ByteBuf out) {
    SqlType element = requireNonNull(type.element());
    int start = out.writerIndex();
    int dimensions = array.size == 0 ? 0 : 1;
    out.writeInt(dimensions).writeInt(array.hasNulls ? 1 : 0);
    out.writeInt(CatalogType.NAMES.is(type) ? CatalogType.NAME_OID : WireType.oidOf(element));
    if (dimensions > 0) {
      int lowerBound = CatalogType.INT2VECTOR.is(type) ? 0 : 1;
      out.writeInt(array.size).writeInt(lowerBound);
    }
    for (int i = 0; i < array.size; i++) {
      write(element, array, i, out);
      RowSize.check(out.writerIndex() - start);
    }
  }

  private static void readValue(SqlType type, ByteBuf in, Vector into) {
    switch (type.kind()) {
      case BOOLEAN -> ((LongVector) into).add(in.readBoolean() ? 1 : 0);
      case SMALLINT -> ((LongVector) into).add(in.readShort());
      case INTEGER -> ((LongVector) into).add(in.readInt());
      case BIGINT -> ((LongVector) into).add(in.readLong());
      case REAL -> ((DoubleVector) into).add(in.readFloat());
      case DOUBLE -> ((DoubleVector) into).add(in.readDouble());
      case NUMERIC -> {
        ((DecimalVector) into).add(BinaryNumerics.read(in));
        Decimals.enforce(type, (DecimalVector) into, into.size - 1);
      }
      case BYTEA, UUID -> ((BytesVector) into).add(rest(in));
      case TEXT, VARCHAR, UNKNOWN, JSON, JSONB -> {
        if (type.kind() == SqlType.Kind.JSONB && in.readByte() != JSONB_VERSION) {
          throw malformed(type);
        }
        byte[] utf8 = rest(in);
        TextFormat.parse(type, utf8, 0, utf8.length, into);
      }
      case DATE -> {
        int day = in.readInt();
        boolean endless = day == Integer.MAX_VALUE || day == Integer.MIN_VALUE;
        ((LongVector) into)
            .add(endless ? Timestamps.infinity(day) : Timestamps.date(day + EPOCH_DAY));
      }
      case TIMESTAMP, TIMESTAMPTZ -> {
        long micros = in.readLong();
        boolean endless = micros == Long.MAX_VALUE || micros == Long.MIN_VALUE;
        ((LongVector) into)
            .add(
                endless
                    ? Timestamps.infinity(micros)
                    : Timestamps.round(type, Timestamps.timestamp(EPOCH_DAY, micros)));
      }
      case TIME -> ((LongVector) into).add(TimesOfDay.of(type, in.readLong()));
      case INTERVAL -> {
        long micros = in.readLong();
        int days = in.readInt();
        ((ObjectVector) into).add(new Interval(in.readInt(), days, micros));
      }
      case ARRAY -> ((ObjectVector) into).add(readArray(type, in));
    }
  }

  private static Vector readArray(SqlType type, ByteBuf in) {
    SqlType element = requireNonNull(type.element());
    int dimensions = in.readInt();
    in.skipBytes(Integer.BYTES); // The elements themselves say whether they are NULL.
    if (dimensions < 0 || in.readInt() != WireType.oidOf(element)) {
      throw malformed(type);
    }
    Vector array = Vector.of(element);
    if (dimensions == 0) {
      return array;
    }
    int size = in.readInt();
    if (size < 0) {
      throw malformed(type);
    }
    if (dimensions > 1 || in.readInt() != 1) {
      throw SqlException.unsupported("an array with several dimensions or another lower bound");
    }
    InputLimit limit = new InputLimit();
    for (int i = 0; i < size; i++) {
      int length = in.readInt();
      if (length == NULL_LENGTH) {
        array.addNull();
      } else if (length < 0) {
        throw malformed(type);
      } else {
        read(element, in.readSlice(length), array);
      }
      limit.countLast(array);
    }
    return array;
  }

  private static byte[] rest(ByteBuf in) {
    return ByteBufUtil.getBytes(in.readSlice(in.readableBytes()));
  }
}
