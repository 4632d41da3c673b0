package io.tidemark.connectors.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.json.ValueParser;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Json;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.List;

/**
 * Gives values of one type a column's. Like types are converted in place. Any other value is read
 * as PostgreSQL reads its text, and a nested one as a JSON field is.
 *
 * @param isNested whether the values are the JSON of lists, maps or structs
 */
record Fitting(SqlType from, boolean isNested, SqlType to, ValueParser parser) {
  private static final int UUID_BYTES = 16;

  static boolean isWhole(SqlType type) {
    return type.kind() == Kind.SMALLINT
        || type.kind() == Kind.INTEGER
        || type.kind() == Kind.BIGINT;
  }

  private static boolean isTimestamp(SqlType type) {
    return type.kind() == Kind.TIMESTAMP || type.kind() == Kind.TIMESTAMPTZ;
  }

  private static boolean isExact(SqlType type) {
    return isWhole(type) || type.kind() == Kind.NUMERIC;
  }

  private boolean isString() {
    return from.kind() == Kind.TEXT || from.kind() == Kind.JSON || from.kind() == Kind.BYTEA;
  }

  /** Returns whether every stored value fits, so that a column need not be read to find out. */
  boolean takesAll() {
    return switch (to.kind()) {
      case BOOLEAN, UUID, REAL -> from.kind() == to.kind();
      case DOUBLE -> from.kind() == Kind.REAL || from.kind() == Kind.DOUBLE || isWhole(from);
      case BIGINT -> isWhole(from);
      case INTEGER -> from.kind() == Kind.INTEGER;
      case NUMERIC ->
          to.precision() == SqlType.ANY
              ? isExact(from)
              : from.kind() == Kind.NUMERIC
                  && from.scale() <= to.scale()
                  && from.precision() - from.scale() <= to.precision() - to.scale();
      case BYTEA -> isString();
      default -> false;
    };
  }

  /** Returns whether all values fit that lie between two which do. */
  boolean takesRanges() {
    return (isWhole(from) && isWhole(to))
        || (isExact(from) && to.kind() == Kind.NUMERIC)
        || (isTimestamp(from) && isTimestamp(to))
        || (from.kind() == to.kind() && (to.kind() == Kind.DATE || to.kind() == Kind.TIME));
  }

  /**
   * Returns whether all of a dictionary's stored values are text that the column takes as it is.
   */
  boolean takesWords(Vector dictionary) {
    return (to.kind() == Kind.TEXT || to.kind() == Kind.VARCHAR) && fitsInPlace(dictionary);
  }

  /** Returns the values in the column's type. It may change and return the given vector. */
  Vector apply(Vector values, Misfits misfits) {
    if (isWhole(from) && to.kind() == Kind.NUMERIC) {
      DecimalVector decimals = sameNulls(values, new DecimalVector());
      System.arraycopy(((LongVector) values).values, 0, decimals.unscaled, 0, values.size);
      return new Fitting(SqlType.numeric(19, 0), false, to, parser).apply(decimals, misfits);
    } else if (isWhole(from) && to.kind() == Kind.DOUBLE) {
      DoubleVector floats = sameNulls(values, new DoubleVector());
      Arrays.setAll(floats.values, i -> i < values.size ? ((LongVector) values).values[i] : 0);
      return floats;
    }
    return fitsInPlace(values) ? values : byText(values, misfits);
  }

  private static <V extends Vector> V sameNulls(Vector values, V into) {
    into.reset(values.size);
    System.arraycopy(values.nulls, 0, into.nulls, 0, values.size);
    into.hasNulls = values.hasNulls;
    return into;
  }

  /** Returns false if the types differ, or some value does not fit. */
  private boolean fitsInPlace(Vector values) {
    return switch (to.kind()) {
      case SMALLINT -> isWhole(from) && liesWithin(values, Short.MAX_VALUE);
      case INTEGER -> isWhole(from) && liesWithin(values, Integer.MAX_VALUE);
      case NUMERIC -> from.kind() == Kind.NUMERIC && rescales((DecimalVector) values);
      case TIMESTAMP, TIMESTAMPTZ -> isTimestamp(from) && to.precision() == SqlType.ANY;
      case DATE, TIME, INTERVAL -> from.equals(to);
      case TEXT, VARCHAR -> isString() && isText((BytesVector) values);
      default -> takesAll();
    };
  }

  private static boolean liesWithin(Vector values, long greatest) {
    long[] numbers = ((LongVector) values).values;
    long bits = 0;
    for (int i = 0; i < values.size; i++) {
      bits |= numbers[i] ^ (numbers[i] >> (Long.SIZE - 1));
    }
    return bits <= greatest;
  }

  private boolean rescales(DecimalVector values) {
    if (to.precision() == SqlType.ANY) {
      return true;
    } else if (from.scale() == to.scale() && values.isCompact(0, values.size)) {
      long limit = Decimals.powerOfTen(Math.min(to.precision(), DecimalVector.MAX_COMPACT_SCALE));
      boolean fits = true;
      for (int row = 0; row < values.size; row++) {
        fits &= values.unscaled[row] < limit && values.unscaled[row] > -limit;
      }
      if (fits) {
        return true;
      }
    }
    try {
      for (int row = 0; row < values.size; row++) {
        if (!values.nulls[row]) {
          Decimals.enforce(to, values, row);
        }
      }
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private boolean isText(BytesVector values) {
    int longest = to.precision() == SqlType.ANY ? Integer.MAX_VALUE : to.precision();
    for (int row = 0; row < values.size; row++) {
      int start = values.starts[row];
      if (values.lengths[row] > longest
          || !Utf8.isValid(values.data, start, start + values.lengths[row])) {
        return false;
      }
    }
    return !to.isPadded();
  }

  private Vector byText(Vector values, Misfits misfits) {
    Vector fitted = Vector.of(to);
    BytesVector text = new BytesVector();
    for (int row = 0; row < values.size; row++) {
      if (values.nulls[row]) {
        fitted.addNull();
        continue;
      }
      text.clear();
      if (isString()) {
        text.addFrom(values, row);
      } else {
        TextFormat.format(from, values, row, text);
      }
      try {
        parse(text.data, text.starts[0], text.lengths[0], fitted);
      } catch (SqlException e) {
        fitted.size = row;
        fitted.addNull();
        misfits.add(row, e, text.bytes(0));
      }
    }
    return fitted;
  }

  /** Appends the value of a text. */
  void parse(byte[] text, int start, int length, Vector into) {
    if (from.kind() == Kind.BYTEA && to.kind() == Kind.UUID && length == UUID_BYTES) {
      ((BytesVector) into).add(text, start, length);
      return;
    }
    Utf8.check(text, start, start + length);
    if (requireNonNullElse(to.element(), to).kind() == Kind.INTERVAL) {
      refuseNumbers(text, start, length);
    }
    if (ValueParser.takesJson(to) && !isNested && from.kind() != Kind.JSON) {
      Decimals.checkCheap(to, text, start, length);
      TextFormat.parse(to, text, start, length, into);
    } else {
      parser.parse(to, text, start, length, into);
    }
  }

  /** Arrow and Spark store a duration as a bare count, which PostgreSQL would take for seconds. */
  private void refuseNumbers(byte[] text, int start, int length) {
    boolean isNumber = isExact(from) || from.kind() == Kind.REAL || from.kind() == Kind.DOUBLE;
    if (!isNumber && !isNested) {
      return;
    }
    Json value = Json.of(text, start, start + length);
    for (Json each :
        isNested && value.type() == Json.Type.ARRAY ? value.elements() : List.of(value)) {
      if (each.type() == Json.Type.NUMBER) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "the number %s is no interval, since its unit is not known: read it as a number"
                .formatted(new String(each.text(), UTF_8)));
      }
    }
  }
}
