package io.tidemark.sql.syntax;

import com.google.common.primitives.Longs;
import io.tidemark.types.SqlType;

/** Types numeric constants as PostgreSQL does. */
public final class NumberLiterals {
  private static final int DIGITS_THAT_FIT_AN_INTEGER = 9;

  private NumberLiterals() {}

  /** Returns the narrowest of integer, bigint and numeric for a number with an optional minus. */
  public static SqlType typeOf(String number) {
    for (int i = number.startsWith("-") ? 1 : 0; i < number.length(); i++) {
      if (!Character.isDigit(number.charAt(i))) {
        return SqlType.NUMERIC;
      }
    }
    if (number.length() <= DIGITS_THAT_FIT_AN_INTEGER) {
      return SqlType.INTEGER;
    }
    Long value = Longs.tryParse(number);
    if (value == null) {
      return SqlType.NUMERIC;
    }
    return value == value.intValue() ? SqlType.INTEGER : SqlType.BIGINT;
  }
}
