package io.tidemark.expression.function.number;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.math.BigInteger;
import java.util.List;

/** The values of one integer type. */
public record IntegerRange(SqlType type, long min, long max) {
  static final IntegerRange SMALLINT =
      new IntegerRange(SqlType.SMALLINT, Short.MIN_VALUE, Short.MAX_VALUE);
  static final IntegerRange INTEGER =
      new IntegerRange(SqlType.INTEGER, Integer.MIN_VALUE, Integer.MAX_VALUE);
  static final IntegerRange BIGINT =
      new IntegerRange(SqlType.BIGINT, Long.MIN_VALUE, Long.MAX_VALUE);
  static final List<IntegerRange> ALL = List.of(SMALLINT, INTEGER, BIGINT);

  public static IntegerRange of(SqlType type) {
    return ALL.stream().filter(range -> range.type.kind() == type.kind()).findFirst().orElseThrow();
  }

  public long check(long value) {
    return check(value, false);
  }

  /** Checks the result of arithmetic on longs, which may have wrapped around. */
  long check(long value, boolean wrapped) {
    if (wrapped || value < min || value > max) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, TypeNames.of(type) + " out of range");
    }
    return value;
  }

  public long check(BigInteger value) {
    return check(value.longValue(), value.bitLength() >= Long.SIZE);
  }

  public long check(double whole) {
    return check((long) whole, !(whole >= -0x1p63 && whole < 0x1p63));
  }

  long negate(long value) {
    return check(-value, value == Long.MIN_VALUE);
  }
}
