package io.tidemark.connectors.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.TimesOfDay;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntervalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * What a stored column's values mean: the SQL type that is nearest to them, and how they get it.
 */
final class LeafType {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;
  private static final long EARLIEST_MICROS =
      LocalDate.of(-4713, 11, 24).toEpochDay() * Timestamps.MICROS_PER_DAY;
  private static final long LATE_MICROS = Long.MAX_VALUE / 2;

  final SqlType type;
  private final PrimitiveTypeName stored;
  private final @Nullable LogicalTypeAnnotation logical;
  private final boolean isJulian;

  LeafType(PrimitiveType leaf, JulianDates julian) {
    stored = leaf.getPrimitiveTypeName();
    logical = leaf.getLogicalTypeAnnotation();
    type =
        switch (logical) {
          case DecimalLogicalTypeAnnotation number ->
              SqlType.numeric(number.getPrecision(), number.getScale());
          case IntLogicalTypeAnnotation _ when isUnsigned() ->
              stored == PrimitiveTypeName.INT64 ? SqlType.numeric(20, 0) : SqlType.BIGINT;
          case DateLogicalTypeAnnotation _ -> SqlType.DATE;
          case TimeLogicalTypeAnnotation _ -> SqlType.TIME;
          case TimestampLogicalTypeAnnotation time ->
              time.isAdjustedToUTC() ? SqlType.TIMESTAMPTZ : SqlType.TIMESTAMP;
          case StringLogicalTypeAnnotation _, EnumLogicalTypeAnnotation _ -> SqlType.TEXT;
          case JsonLogicalTypeAnnotation _ -> SqlType.JSON;
          case UUIDLogicalTypeAnnotation _ -> SqlType.UUID;
          case IntervalLogicalTypeAnnotation _ -> SqlType.INTERVAL;
          case Float16LogicalTypeAnnotation _ -> SqlType.REAL;
          case null, default ->
              switch (stored) {
                case BOOLEAN -> SqlType.BOOLEAN;
                case INT32 -> SqlType.INTEGER;
                case INT64 -> SqlType.BIGINT;
                case INT96 -> SqlType.TIMESTAMPTZ;
                case FLOAT -> SqlType.REAL;
                case DOUBLE -> SqlType.DOUBLE;
                case BINARY, FIXED_LEN_BYTE_ARRAY -> SqlType.BYTEA;
              };
        };
    isJulian =
        (type.kind() == SqlType.Kind.DATE || type.kind() == SqlType.Kind.TIMESTAMPTZ)
            && (stored == PrimitiveTypeName.INT96 ? julian.inInt96() : julian.inNumbers());
  }

  /**
   * Returns the least and the greatest value that a footer states, or null unless they are signed
   * numbers, whose order is that of their meanings.
   */
  @Nullable Vector boundsIn(Statistics<?> stated, Misfits misfits) {
    if ((stored != PrimitiveTypeName.INT32 && stored != PrimitiveTypeName.INT64)
        || isUnsigned()
        || !stated.hasNonNullValue()) {
      return null;
    }
    LongVector bounds = new LongVector();
    bounds.add(((Number) stated.genericGetMin()).longValue());
    bounds.add(((Number) stated.genericGetMax()).longValue());
    return decode(bounds, 0, bounds.size, misfits);
  }

  private boolean isUnsigned() {
    return logical instanceof IntLogicalTypeAnnotation number && !number.isSigned();
  }

  /** Returns some of a block's values in a new vector. Strings are not yet checked, nor copied. */
  Vector decode(Vector block, int from, int count, Misfits misfits) {
    Vector values = Vector.of(type);
    values.reset(count);
    if (block.hasNulls) {
      System.arraycopy(block.nulls, from, values.nulls, 0, count);
      values.hasNulls = true;
    }
    if (block instanceof LongVector numbers) {
      decodeNumbers(numbers.values, from, values, misfits);
    } else if (values instanceof BytesVector strings) {
      strings.data = ((BytesVector) block).data;
      System.arraycopy(((BytesVector) block).starts, from, strings.starts, 0, count);
      System.arraycopy(((BytesVector) block).lengths, from, strings.lengths, 0, count);
    } else {
      for (int row = 0; row < count; row++) {
        try {
          if (!values.nulls[row]) {
            decodeBytes((BytesVector) block, from + row, values, row);
          }
        } catch (SqlException e) {
          values.setNull(row);
          misfits.add(row, e, new byte[0]);
        }
      }
    }
    for (int row = isJulian ? 0 : count; row < count; row++) {
      long[] times = ((LongVector) values).values;
      times[row] =
          type.kind() == SqlType.Kind.DATE
              ? JulianDates.gregorianDay(times[row])
              : JulianDates.gregorianMicros(times[row]);
    }
    return values;
  }

  private void decodeNumbers(long[] numbers, int from, Vector into, Misfits misfits) {
    int count = into.size;
    switch (into) {
      case DoubleVector floats when stored == PrimitiveTypeName.FLOAT -> {
        for (int i = 0; i < count; i++) {
          floats.values[i] = Float.intBitsToFloat((int) numbers[from + i]);
        }
      }
      case DoubleVector floats -> {
        for (int i = 0; i < count; i++) {
          floats.values[i] = Double.longBitsToDouble(numbers[from + i]);
        }
      }
      case DecimalVector decimals -> {
        System.arraycopy(numbers, from, decimals.unscaled, 0, count);
        Arrays.fill(decimals.scales, 0, count, (byte) type.scale());
        for (int i = isUnsigned() ? 0 : count; i < count; i++) {
          if (numbers[from + i] < 0) {
            decimals.set(i, new BigDecimal(Long.toUnsignedString(numbers[from + i])));
          }
        }
      }
      default -> {
        long[] values = ((LongVector) into).values;
        System.arraycopy(numbers, from, values, 0, count);
        for (int i = isUnsigned() ? 0 : count; i < count; i++) {
          values[i] = Integer.toUnsignedLong((int) values[i]);
        }
        if (!Fitting.isWhole(type) && type.kind() != SqlType.Kind.BOOLEAN) {
          decodeTimes((LongVector) into, misfits);
        }
      }
    }
  }

  private void decodeTimes(LongVector times, Misfits misfits) {
    LogicalTypeAnnotation.TimeUnit unit =
        switch (logical) {
          case TimestampLogicalTypeAnnotation time -> time.getUnit();
          case TimeLogicalTypeAnnotation time -> time.getUnit();
          case null, default -> LogicalTypeAnnotation.TimeUnit.MICROS;
        };
    boolean isTimestamp = logical instanceof TimestampLogicalTypeAnnotation;
    long[] values = times.values;
    for (int row = 0; row < times.size; row++) {
      long value = values[row];
      long micros =
          switch (unit) {
            case MILLIS -> Decimals.multiply(value, 1000);
            case MICROS -> value;
            case NANOS -> microsOf(value);
          };
      if (isTimestamp && micros >= EARLIEST_MICROS && Math.abs(value) < LATE_MICROS) {
        values[row] = micros;
        continue;
      }
      try {
        values[row] = checked(value, micros);
      } catch (SqlException e) {
        times.setNull(row);
        misfits.add(row, e, Long.toString(value).getBytes(UTF_8));
      }
    }
  }

  /** The greatest number and its negation are the infinities, as in DuckDB. */
  private long checked(long value, long micros) {
    return switch (type.kind()) {
      case TIME -> TimesOfDay.of(type, micros);
      case DATE ->
          Math.abs(value) == Integer.MAX_VALUE
              ? Timestamps.infinity(value)
              : Timestamps.date(value);
      default ->
          Math.abs(value) == Long.MAX_VALUE
              ? Timestamps.infinity(value)
              : Timestamps.timestamp(0, micros);
    };
  }

  private static long microsOf(long nanos) {
    return Math.floorDiv(nanos, 1000) + (Math.floorMod(nanos, 1000) < 500 ? 0 : 1);
  }

  private void decodeBytes(BytesVector block, int entry, Vector into, int row) {
    byte[] bytes = block.data;
    int start = block.starts[entry];
    int length = block.lengths[entry];
    switch (into) {
      case LongVector times ->
          times.values[row] =
              Timestamps.timestamp(
                  (int) HybridRuns.INTS.get(bytes, start + Long.BYTES) - JULIAN_DAY_OF_1970,
                  microsOf((long) HybridRuns.LONGS.get(bytes, start)));
      case DoubleVector floats ->
          floats.values[row] =
              Float.float16ToFloat((short) (bytes[start + 1] << Byte.SIZE | (bytes[start] & 0xFF)));
      case DecimalVector decimals -> decodeDecimal(bytes, start, length, decimals, row);
      default -> {
        int months = (int) HybridRuns.INTS.get(bytes, start);
        int days = (int) HybridRuns.INTS.get(bytes, start + Integer.BYTES);
        if (months < 0 || days < 0) {
          throw Timestamps.outOfRange("interval");
        }
        long millis = Integer.toUnsignedLong((int) HybridRuns.INTS.get(bytes, start + Long.BYTES));
        ((ObjectVector) into).values[row] = new Interval(months, days, 1000 * millis);
      }
    }
  }

  private void decodeDecimal(byte[] bytes, int start, int length, DecimalVector into, int row) {
    long unscaled = length == 0 ? 0 : bytes[start];
    boolean fits = type.scale() <= DecimalVector.MAX_COMPACT_SCALE;
    for (int at = start + 1; at < start + length; at++) {
      fits &= unscaled << Byte.SIZE >> Byte.SIZE == unscaled;
      unscaled = unscaled << Byte.SIZE | (bytes[at] & 0xFF);
    }
    if (fits) {
      into.set(row, unscaled, type.scale());
    } else if (Math.max(length, type.scale()) > Decimals.MAX_CHEAP_DIGITS / 3) {
      throw Decimals.overflow();
    } else {
      into.set(row, new BigDecimal(new BigInteger(bytes, start, length), type.scale()));
    }
  }
}
